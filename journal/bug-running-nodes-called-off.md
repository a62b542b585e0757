# Commands advised starting nodes that ran another release

Found by independent testing. Against such nodes, `stop`, `erase` and `resume` said only "Start nodes 0-4".

**Cause.** Only `status` printed why a node had given no answer.

**Fix.** The advice for a missing quorum gives the cause for each node that is not known to be off.

**Cost.** None.

**Test.** `a_refused_stop_says_why_running_nodes_did_not_answer`.
