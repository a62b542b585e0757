# Two salvage scripts depended on the machine that ran them

**Found by** CI. A node starts a recovery loop for each core that it sees, and each loop has its own link to each peer. The rig's nodes have addresses of their own, so each takes the whole machine for itself. The scripts had been tried on a few cores, and CI has 32.

## `small_salvage_heals_late`

**How it showed.** No shard wrote after 41 s.

**The cause.** Nine nodes dialled over 2,000 links at once, through a relay that was one thread of the script. Heartbeats queued behind the handshakes, so the nodes dropped their links and dialled again. One run made 17,000 connections in 40 s, and gained nothing.

**The fix.** [The relays](../testing/bugs/relayrig.py) have a process of their own, which does less for each packet. A debug build ran on six cores, and a preloaded `sched_getaffinity` told the nodes of more:

| Cores that a node sees | Old relay | New relay | No relay, and no delay |
|---|---|---|---|
| 6 | 6.3 s | 4.0 s | 2.4 s |
| 12 | | 4.2 s | |
| 32 | 28 s, 38 s, and over 40 | 6.7 s | 7.5 s |

## `narrow_link_slows_salvage_at_quota`

**How it showed.** It ended otherwise than expected, and its output was not kept.

**The likely cause.** The narrow link is full, so its heartbeats come and go. A salvage that begins while they are gone leaves that notary out. When we cut the link for that moment, 9 to 20 of the 20 shards served after about 22 s, against 2 to 8 otherwise. So such a salvage may end within the 30 s.

**The fix.** The script repeats its power cut, and shows its bug if any one salvage is late. The limit and the load of each are the same.
Five were enough until a late node stopped setting a command's pace. Six runs then needed 1, 2, 3, 9, 12 and 15, so it now allows 100.
