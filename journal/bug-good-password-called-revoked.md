# One node with an old list made a good password seem revoked

**Who found it.** Independent testing.

**How it showed.** Every node was lost, and one came back with a list of users from before the client's was added. The library's requests then failed with `Forbidden`, which tells a caller not to try again.

**What caused it.** A client with no connection believed the last node that refused its password.

**How it was fixed.** It now takes the refusals of a read quorum of some shard, unless the client may use only one node. Until then its requests fail as in any outage.

**What that cost.** A password that really is revoked gets `TRYAGAIN` while too few nodes can be reached. A read quorum that has all been rolled back can still mislead.

**Which test shows it.** `one_node_with_an_old_list_does_not_make_a_good_password_seem_revoked`, in `tools/cli/tests/processes/library.rs`.

## A single node's verdict

A stock client was still shown one node's `WRONGPASS`, and so was the library's first connection. That node might be cut off, with a list from before the password was made.

Now a node gives that verdict only if it has heard a write quorum of some shard since it started, and has not lost them. The operator makes no password unless a read quorum of every shard answers, and every write quorum meets that one.
Otherwise it answers `LOADING`, which clients take for a reason to try another node. The refusal is counted as before, and the library's first connection reports another node's verdict ahead of it.

The cost is that no password is called wrong while no shard has a write quorum of nodes that run, so the library then reports a revoked one as an outage. `a_node_that_is_cut_off_calls_no_password_wrong`, in `tools/cli/tests/processes/logins.rs`, shows the rule.

## What is still open

A node takes up to 1.5 s of its own running time to find that it is cut off. It calls a password wrong that was made in that time. So does a write quorum whose lists have all been rolled back.
[`old_list_refuses_good_password`](../testing/bugs/old_list_refuses_good_password.py) is expected to show the first, with a node that is frozen meanwhile. In its control the node is given the time.

A node cannot know alone that its list is the newest. It could ask a quorum before each refusal, but then any stranger could make it do a round. Even that would not be sound, since
a new password is not confirmed by a write quorum, as a revocation is. We did not build that.
