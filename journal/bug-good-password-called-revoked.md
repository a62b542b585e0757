# One node with an old list made a good password seem revoked

**Who found it.** Independent testing.

**How it showed.** Every node was lost, and one came back with a list of users from before the client's was added. The library's requests then failed with `Forbidden`, which tells a caller not to try again.

**What caused it.** A client with no connection believed the last node that refused its password.

**How it was fixed.** It now takes the refusals of a read quorum of some shard, unless the client may use only one node. Until then its requests fail as in any outage.

**What that cost.** A password that really is revoked gets `TRYAGAIN` while too few nodes can be reached. A read quorum that has all been rolled back can still mislead.

**Which test shows it.** `one_node_with_an_old_list_does_not_make_a_good_password_seem_revoked`, in `tools/cli/tests/processes/library.rs`.

## What is still open

A stock client is shown one node's `WRONGPASS`, and so is the library's first connection if no node lets it in. That node may be cut off, with a list from before the password was made.
[`old_list_refuses_good_password`](../testing/bugs/old_list_refuses_good_password.py) is expected to show it. In its control the node has the newest list.

A node cannot know alone that its list is the newest. It could ask a quorum before each refusal, but then any stranger could make it do a round, and in a halt no mistyped password would be called wrong. Even that would not be sound, since
a new password is not confirmed by a write quorum, as a revocation is. A node that knows that it is cut off could withhold its verdict, but it takes up to 1.5 s to know. We built neither.
