# One node with an old list made a good password seem revoked

**Who found it.** Independent testing.

**How it showed.** Every node was lost, and one came back with a list of users from before the client's was added. The library's requests then failed with `Forbidden`, which tells a caller not to try again.

**What caused it.** A client with no connection believed the last node that refused its password.

**How it was fixed.** It now takes the refusals of a read quorum of some shard, unless the client may use only one node. Until then its requests fail as in any outage.

**What that cost.** A password that really is revoked gets `TRYAGAIN` while too few nodes can be reached. A read quorum that has all been rolled back can still mislead. So can one node, for a stock client or a client's first connection, which are shown that node's `WRONGPASS`.

**Which test shows it.** `one_node_with_an_old_list_does_not_make_a_good_password_seem_revoked`, in `tools/cli/tests/processes/library.rs`.
