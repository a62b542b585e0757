# Lives from before `resume --clone-safe` served a retired version

**Found by** independent testing.

**How it showed.** A rack was cut off during the planned stop, and the option was turned on without it. Its nodes were later started again elsewhere, and a move made them a read quorum. One `pawl status` gave the first copies the new manifest, and they answered version 1 while version 3 was in force.

**The cause.** They still served the old epoch, which had no rolls, so nothing kept them from crossing to the new side.

**The fix.** `resume --clone-safe` refuses until every node answers with the newest manifest, and none of its members serves or is about to. With the operator's word that no node runs twice, no life of the old epoch is then left. We did not make every life copy before it crosses, since that would let a move halt a default cluster.

**The cost.** The option cannot be turned on while a node is down. A node that is gone for good must be retired first.

**The test.** `the_option_is_not_turned_on_while_a_node_may_have_missed_the_stop`, in [clone_safe.rs](../tools/cli/tests/processes/clone_safe.rs).
