# `readmit` ignored a node behind a cut link

**Who found it.** Independent testing.

**How it showed.** In a clone-safe cluster with one cut link, a node at one end of it restarted. It could reach only three admitters, and logged that its shards took no writes until `pawl readmit`. They did take writes, and `readmit` said that the node did not wait.

**What caused it.** The command and the procedure both passed over a shard that writes. The node judged by the members that it could reach.

**How it was fixed.** `readmit` lets in any member that waits, on the same word of the operator. The log says that the node speaks of the members that it can reach, and that a cut link may be the cause.

**What that cost.** A `readmit` that is run just as a node restarts may ask about a node that would have been admitted anyway.

**Which test shows it.** `a_life_behind_a_cut_link_is_readmitted_to_a_shard_that_writes`, in `testing/sim/tests/scripted/clones.rs`.
