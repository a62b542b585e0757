# In the simulator, late reports made a stop call the newest ledger old

**Found by** the simulator, at seed 685307. The mistake was in what the simulator demanded.

**How it showed.** A shard had been stopped, and `stop` was given again. It was refused for an old ledger, although the ledger was the newest. Nothing was changed.

**The cause.** The simulator shows the operator reports of any age. Here two were from before the stop, and showed a read quorum serving. That is just what a stop sees when [another copy of the folder has resumed the shard](bug-two-folders-one-epoch.md), and it must refuse then.
A real command cannot be shown such reports. It opens its own connections, and every answer on them is made after it began.

**The fix.** The simulator still gives those reports, and still checks all that is done on them. It accepts this refusal only if a stop is on record, no report is ahead of the ledger, and the same step without the late reports is not refused in that way.

**The test.** `cargo run --release -p pawl-sim -- replay 685307` showed it, at that commit.
