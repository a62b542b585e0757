# A replacement changed what the cluster survives, in silence

Found by independent testing, in three ways.

- After a spare from another rack, `status` showed two replicas in different racks that the quorums counted as one. A salvage from those two true disks lost a write, though the assumption that it printed was true.
- A notary machine's successor was an ordinary node. The next rebalance gave it replicas and moved the notaries into the site, whose loss then halted 11 of 20 shards.
- The keeper used another rack's spare. With that rack off, 2 of 20 shards took writes, and nothing had said so.

**Cause.** A replacement swaps two entries of the manifest, so the node takes the spare's rack and kind. The memberships and the voters keep the racks with which they were made.

**The rule.** A replacement never changes in silence what the cluster survives.

- A node's kind goes with its number. `Manifest::is_notary_machine` reads it from the entry of the number's first machine, which is kept for ever. So no manifest changes, and clusters that 0.5.0 left are covered: a rebalance takes the replicas off such a successor and gives it the notaries back.
- `Manifest::weaknesses` compares the worst loss of a rack by the quorums' racks with the worst by the machines' racks, for members and for voters. It also finds notaries that have come into the site. `status`, `replace`, the keeper's log, `pawl_shard_weakened` and `PawlShardsWeakened` all use it.
- No spare in a rack with replicas takes a remote notary machine's place, unless a person names it.
- A salvage names the disks that it relies on, and each pair that the quorums count as one rack though their machines are in two.

**The first fix had two holes,** which independent testing found. A rebalance that could mend nothing still gave the quorums the new racks, and so ended the warning. A cell in which a node has changed its rack is now also held to what its first machines' racks survived. And a notary machine that had come into the site took another spare there, since the rule went by its present rack. `rebalance_clears_weakened.py` and `notary_stays_in_the_site.py` show those.

That in turn made a false alarm of `rebalance --racks`, which left the old name on the first machine. It now renames that too (`renamed_racks_weaken_falsely.py`). A cluster whose racks 0.5.0 renamed after a replacement needs that command once more.

**Options that were dropped.** A spare that is a notary machine from the start has no state folder, so it could not save the manifest that gives it its number. To set the flag in the replacement would have left out the clusters that are already affected. To give the memberships the spare's rack at once is a change of quorums, which needs a move.

**Tests.** `tools/plan/tests/plan/weaknesses.rs`, the planner's `notary_machines_that_were_given_replicas_give_them_up_and_take_back_the_notaries`, and in `testing/bugs/mended`: `salvage_after_spare_from_other_rack.py`, `salvage_after_spare_and_rebalance.py`, `replaced_notaries_move_into_the_site.py` and `keeper_hides_lost_rack_safety.py`. The last follows the advice, turns the rack off, and demands every write.

**What remains.** Until the rebalance, two true disks that the quorums count as one rack are not enough for a salvage. The report says so.

**Cost.** A dead notary machine waits for a spare outside the site.
