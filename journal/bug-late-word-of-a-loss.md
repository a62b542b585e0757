# In the simulator, a late reply called a register lost that had been found

**Found by** the simulator, at seed 315064. The mistake was in when the simulator judged the reply.

**How it showed.** In a cluster that still had nodes of release 0.2, every disk with a value was rolled back, and a node told a direct client that the register was lost. That reply was delayed.
Meanwhile a disk with the value returned, and the last node was upgraded. The simulator accepts no loss from then on, and so failed when the reply arrived.

**The fix.** It judges such a reply as it leaves the node, which also covers those that never arrive. The client's own outcome is still refused if its request began after the last moment at which a loss was possible.

**The test.** `cargo run --release -p pawl-sim -- replay 315064` showed it, at commit `911bbc5`.
