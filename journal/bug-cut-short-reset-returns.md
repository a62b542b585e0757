# A reset that was cut short came back in a salvage

**Found by** independent testing.

**How it showed.** A reset died when one node had its record. After `resume`, reads showed that it had not happened, and a repeat of the version in force was acknowledged. A later salvage of five true disks put the reset's value in force.

**The cause.** The record was on a disk, under a ballot above the epoch of the write in force, and the ledger knew nothing of it. The simulator had seen this, and its oracle had been given an excuse for it.

**The fix.** The ledger records the reset before any member hears of it, and every later gathering adds it until one is vouched for. The oracle's excuse is gone, and it now also objects to a reset that surfaces after a read. Only a reset that a salvage beyond the bound has lost may still turn up late, like any write that is lost so.

The simulator then found a fault in this fix, at seed 8258. A salvage lifted the version that was being replaced into the reset's own epoch, where it won. So the record is added before the lift.

**The cost.** A salvage that has a reset to finish refuses nodes of 0.2.0, which lift first. The ledger holds the reset's key and value while it is under way. `stop`, and a reset of another register, wait for a `resume`.

**The test.** `resets::a_reset_that_is_cut_short_does_not_surface_after_a_later_answer`, and the three tests after it.
