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

## A node that has only just been cut off

It takes up to 1.5 s of its own running time to find that out, and it called a password wrong that was made in that time. Now it first makes a read, and tries the login again with the list that the quorum has brought. If no quorum answers, it says `LOADING`.
So a wrong password costs a round trip between nodes. Strangers' reads are all of one key, and share their rounds. [`old_list_refuses_good_password`](../testing/bugs/mended/old_list_refuses_good_password.py) shows it.

## A write quorum with old lists

Such nodes called a later password wrong. We had argued that they cannot know. Independent testing saw that they get old lists only by restarting, and so are halted until a survivor or the operator brings a better one.
A halted shard now gives no verdict. The cost is that a wrong password gets `LOADING` while every shard is halted, and before `init`. [`old_lists_say_wrongpass`](../testing/bugs/mended/old_lists_say_wrongpass.py) shows it.

## What is still open

A new password needs a write quorum of only one shard. Without leases, a read quorum of another that has just been cut off together still calls it wrong, as [`cut_off_pair_refuses_good_password`](../testing/bugs/cut_off_pair_refuses_good_password.py) is expected to show.

**We built a fix, and undid it.** `user add` and `user rotate` demanded a write quorum of every shard, which each read quorum meets. The script then held. But independent testing showed that a leaked password could not be replaced while one shard only read, which is worse than a refusal for 1.5 s.

A node could instead hear a write quorum after each such login. That needs a new kind of request, which any stranger could cause, and was not built.
