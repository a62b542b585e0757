# One fast clock spread to other clients

**Found by** independent testing.

**How it showed.** A proxy whose clock was an hour fast wrote one register. A second proxy wrote it too. That proxy's uncertain `SET` of another register later replaced a third proxy's acknowledged one, although both their clocks were true.

**The cause.** A client had one counter for all its registers, and raised it to every floor that it met.

**The fix.** A floor that is ahead of the client's counter raises only its own register's. The client remembers up to 4,096 of those, and forgets first the ones whose writes are complete. If over 2,048 are in doubt it raises the one counter as before, since the order of its own writes matters more.

**The cost.** A client whose clock is slow takes two more round trips for a plain write of any register that a faster one has just written. Before, its counter caught up for all of them at once.

**The test.** `a_register_that_is_ahead_of_the_clock_raises_the_rank_of_no_other` in [direct/writes.rs](../tools/client-core/tests/direct/writes.rs).
