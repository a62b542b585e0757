# A renaming that lacked a spare node was blamed on too few racks

**Found by** independent testing.

**How it showed.** On eight nodes in three racks, `pawl rebalance --racks` was refused with the advice to add a node in another rack.

**Cause.** Under the new names some shard's replicas were in two racks, so a replica and a notary had to change places. That takes a node which is in neither seat, and with eight there is none. The planner took every shard that it could not spread for a lack of racks.

**Fix.** If there are three racks, it says that it lacks a node to spare. One in any rack will do.

**Cost.** None. The renaming is still refused until that node is added.

**Test.** `a_renaming_that_only_lacks_a_spare_node_is_not_blamed_on_the_racks` in `tools/operator/src/moves/planner/tests.rs`.
