# A salvage nearly doubled every node's memory

**Found by** independent testing.

**How it showed.** Five nodes had 199 MiB each under `--max-memory 240`, in a cluster that had had one planned stop. After a power cut, `pawl salvage` took each to between 364 and 398 MiB.
When the test killed any node that passed 320 MiB, as a kernel would, every attempt failed and the cluster stayed halted.

**The cause.** A member keeps the union on offer and lifts a copy of it, values and all. It holds both until the vouch. The command ran every shard at once.

**The fix.** The command holds back a shard's order to gather until each member has room for a second copy of it. A node's room is what its quota leaves, or a sixteenth of its data if that is more, and one shard may always go.
Every shard is still fenced in the first step, so each is bound to the disks that were shown. An order that is held back is one that is late, so no rule has changed. The same test now peaks at 246 MiB.

A record could have shared its value with its lift. But it is one allocation, laid out as it travels, and every read and write would have paid for a second.

**The cost.** Nodes that have room, or no quota, take no turns. We timed 200 shards on 20 nodes, which shared four cores, once in each case:

| Registers | Before | Now, with no quota | Now, with every node past its quota |
|---|---|---|---|
| 20,000 of 100 bytes | 2.0 s | 2.1 s | 4.9 s |
| 300,000 of 400 bytes | 6.5 s | 6.9 s | 9.7 s |

The turns share one short wait for a replica that is slow to gather. When each had its own, a disk that took a second to flush made twenty turns take 28.3 s, and they now take 5.6 s.
A notary that is slow to gather is still waited for in each turn. A member that goes away interrupts the shards that still wait, and the command must be run again for those.
Independent testing measured this with 20 shards and every node past its quota. With 2 Mbit/s into one node of nine, a salvage took 120 s or more, against 23 to 26 s before. With two disks that took a second to flush, it took 33 s against 3 to 6 s, and one run in four had to be repeated for one shard.
We kept the fix, since without it a node that is short of memory is killed in every attempt.

We measured the narrow link again, once each, with 10,000 registers of 1,000 bytes. Past the quota the salvage took 28.3 s and sent that node 6.7 MiB, so its link was full throughout. With room it took 8.6 s and sent 2.1 MiB. Past the quota with no narrow link, it took 5.4 s and sent 3.8 MiB. Why the turns wait for that node, and send it more, was not traced.
[`narrow_link_slows_salvage_at_quota`](../testing/bugs/narrow_link_slows_salvage_at_quota.py) is expected to show it.

**What it does not do.** A node without `--max-memory` tells the command nothing of its machine, and still lifts all its shards at once. A node with one shard still holds it twice. [The runbook](../docs/salvage.md) says both.

**The test.** [`salvage_doubles_memory`](../testing/bugs/mended/salvage_doubles_memory.py), [`slow_disk_holds_up_every_turn`](../testing/bugs/mended/slow_disk_holds_up_every_turn.py), and those in [headroom.rs](../tools/operator/src/headroom.rs).
