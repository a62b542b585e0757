# Ctrl-C in `pawl dev` waited a minute for a node that it did not need

**Who found it.** Independent testing.

**How it showed.** A `pawl stop` or `pawl reset` had been cut short, and one node was paused. The planned stop after Ctrl-C succeeded, but took 70 s in place of 9.

**What caused it.** [A frozen shard may lack only the missing nodes](bug-dev-skips-its-stop-again.md), so `pawl dev` waited for every node, even if the others were enough.

**How it was fixed.** It does not wait if, in every shard, a write quorum answers, and a read quorum serves or was fenced and has forgotten nothing. At first it asked that of a whole write quorum, and so still waited if another node had been killed. Waiting only for the nodes that it has started again would give up on a paused node that is needed, and so cost a salvage.

**What that cost.** Nothing that we know of.

**Which test shows it.** `ctrl_c_does_not_wait_for_a_paused_node_that_a_frozen_shard_can_do_without`, in `tools/cli/tests/processes/dev.rs`.
