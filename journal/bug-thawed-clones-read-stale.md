# Replaced nodes whose clocks had stood still gave a stale read

**Found by** the design of leases, which admitted it.

**How it showed.** Two replicas of a default cluster of eight nodes were frozen, replaced, and thawed out of reach of the rest. Their clocks missed the pause. After version 2 had been acknowledged, they gave version 1 to a proxy and to a stock client. So they did with clocks that were stopped, or ran at a hundredth of their rate.

**The cause.** A lease ended by the clock of the process that held it.

**The fix.** [Every answer waits for the voters](leases-without-clocks.md).

**The tests.** [`thawed_clones_read_stale.py`](../testing/bugs/mended/thawed_clones_read_stale.py), and `a_whole_read_quorum_whose_clocks_stood_still_answers_nothing` in [gates.rs](../testing/sim/tests/scripted/gates.rs). Release 0.4.1 read that clock without the C library. To show the bug there, the script's clock also had to replace the function in the process's vDSO.

Three scripted runs changed. Two demanded that a replaced process still answered, and now demand that it does not. In the third, the member without a lease is now cut off from the voters, since its check would otherwise renew it.
`a_rack_that_is_cut_off_still_reads_the_shards_that_it_can` demanded a read from nodes without the voters, which is this bug. It now demands that of a clone-safe cluster, and a second test demands a refusal with leases.
