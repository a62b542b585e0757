# A salvage chose among the disks by itself

**Found by** independent testing, in two fixes that had not been released.

**How it showed.** A mistaken salvage was ended with `pawl stop`, and redone with four right disks. It used the fifth alone, and overwrote the four. And with one link cut, a salvage left out the only disk that had a write,
and kept the empty one at the other end. With several shards it left out both ends, and had no write quorum.

**The cause.** A salvage resumed from any disk that matched a stop, though a stop does not show that the state was right. It chose the end of a cut by the order of the members, and left each shard's choice out of all.

**The fix.** A salvage always makes the union. If that would spoil disks that match a stop, the command refuses until the operator picks `resume` or `--despite-stop`.
Each shard does without a member only if that is empty, or has the digest of a replica that stays. Otherwise the command shows the copies, names the cut and refuses.

**The cost.** A new flag, and two refusals after which the operator has to act.

**The tests.** `mistaken_salvages::a_disk_of_a_mistaken_salvage_does_not_replace_the_right_ones_for_matching_a_stop`, `stragglers::a_salvage_does_without_the_end_of_a_cut_link_that_adds_nothing`,
and `a_salvage_of_several_shards_gets_round_one_cut_link` in `processes/reset.rs`.
