# A dead node could not be retired after a renaming of racks was called off

**Who found it.** Independent testing.

**How it showed.** `retire` said that there were too few racks, and `rebalance` said to retire the dead node.

**What caused it.** The new names are saved before any move. `retire` judged every shard by them, and took the flaws that they gave a shard for flaws that it might keep.

**How it was fixed.** `retire` leaves a shard alone unless it has a leaver, and gives the others what their quorums had under the old names. `--abandon` says that the names stay.

**What that cost.** Such a shard may move more members than its leavers.

**Which test shows it.** `a_node_is_retired_from_shards_that_still_go_by_the_old_names_of_their_racks` in `tools/operator/src/moves/planner/tests.rs`.
