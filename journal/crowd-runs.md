# The narrowed crowd, with advice and shared rounds

## A smaller crowd

These are of `e83cd77`, and of the build that [changed who is cut off](bug-cut-off-node-keeps-clients.md), with one run each. They had 6 cores of a busy machine, so their times say little. Every answer was right.

    testing/crowd/run --small --seconds 20 load-4 deploy zone-frozen zone-empty

| Case | What failed, before and after |
|---|---|
| `load-4` | Only the excess, with `TRYAGAIN`. 6,289 and 6,244 reads a second were served, which is twice the usual load. No write was uncertain, and nothing failed from 3 s after the end |
| `deploy` | Nothing through a proxy that kept running. 404 and 196 reads lost their connections with their proxies. When all restarted at once, 3 and 11 reads were refused, and 80 and 142 writes were uncertain, those that died with a proxy included |
| `zone-frozen`, `zone-empty` | No read and no `PAWL.SET`. From 3 to 11 plain `SET`s were uncertain as the zone froze |

We first kept the 20 nodes and gave each under a quarter of its packets. That collapsed, and did not recover, even after a zone's return. Such a node is not the one that the advice was made for:
at 1,400 packets a second the usual load alone filled it, and no node sheds below 1,000 arrivals a second. [A larger flood](bug-flood-outlasts-its-load.md) still collapses the simulated crowd.

## The runs that judge the work

These are of `3c36bcf`, in [the narrowed crowd](../testing/crowd/README.md), on a 32-core machine that ran nothing else. Each case had three runs of 60 s, each on a new cluster, and each cell has all three. Every answer was checked and was right.
This machine needed about 40% more CPU for a request than that of [the first runs](#the-first-runs). Times are in ms. The worst second and the seconds over the limit leave out a sale's first two.

| Case | Thousands of reads a second | Failed reads | Uncertain writes | Read p99 | In the median second | In the worst | Seconds over | Write p99 |
|---|---|---|---|---|---|---|---|---|
| `hot` | 14.3; 14.3; 14.3 | 0; 0; 0 | 0; 0; 0 | 17.2; 23.4; 15.2 | 13.3; 14.3; 13.0 | 34.7; 135; 28.3 | 0; 1; 0 | 81.9; 89.4; 64.4 |
| `hot-moving` | 14.3; 14.3; 14.3 | 0; 0; 0 | 0; 0; 0 | 33.1; 20.2; 25.4 | 14.0; 13.9; 13.5 | 210; 90.0; 113 | 5; 3; 5 | 114; 83.6; 102 |
| `hot-three` | 14.3; 14.3; 14.3 | 0; 0; 0 | 0; 0; 0 | 3.9; 6.1; 4.5 | 3.4; 4.5; 4.1 | 73.0; 12.0; 7.6 | 1; 0; 0 | 16.3; 23.8; 18.0 |
| `load-1.4` | 20.0; 20.0; 20.0 | 0; 0; 0 | 0; 0; 0 | 9.4; 25.2; 10.1 | 9.0; 13.2; 9.4 | 34.3; 255; 15.4 | 0; 1; 0 | 27.6; 91.0; 36.0 |
| `load-2` | 25.5; 25.7; 24.8 | 183,787; 173,381; 225,137 | 0; 0; 0 | 53.4; 64.8; 94.0 | 47.3; 47.6; 67.5 | 110; 269; 383 | 0; 1; 2 | 203; 253; 359 |
| `load-4` | 18.8; 20.4; 20.2 | 2,306,875; 2,210,348; 2,221,072 | 1,616; 69; 0 | 1,044; 323; 233 | 160; 95.5; 114 | 2,074; 1,300; 891 | 24; 8; 9 | 1,385; 854; 675 |

**A hot merchant fails no request, and its usual second is far under 50 ms. The limit on every second is missed.** One merchant met it in two runs of three, three merchants in two, and a moving one in none.
Of the moving one's 13 slow seconds, 11 are those in which the merchant changed. Its new replicas' queues fill [before their advice can leave](advice.md#a-queue-that-outran-its-advice), and TCP sends 50 to 320 segments again.
The other two, and the one slow second in each of the other cases, came with no change and no queue of over 21 packets at the second's end. Such seconds also come with no limit on packets, so we take them for this machine's. They were not traced.

**An overload no longer collapses the cluster, but four times the load misses the limits on time.**

| Target | Twice the load | Four times |
|---|---|---|
| 95% as many reads as at 1.4 times | Met, with 124% to 128% | Met in two runs, with 94%, 102% and 101% |
| The same for writes | Met, with 143% | Met, with 184% to 202% |
| Read p99 under 250 ms | Met | Met in one run |
| Write p99 under 250 ms | Met in one run | Missed |
| Refusals at once, as a p99 under 50 ms in every second | Met in one run | Missed |
| Under 1% of writes uncertain | Met, with none | Met, with 0.94%, 0.04% and none |
| Read p99 under 50 ms from 3 s after the end | Met | Met |

- **The first second** of four times the load leaves 2,400 to 5,000 packets queued at the busiest node. That is the floor of any advice.
- **Later slow seconds are the rig's limit.** In them the busiest node sends only 4,750 to 5,800 of its 6,000 packets although it has a queue, and all twenty send within a tenth of the same. Every packet on the machine passes one queueing discipline, and in a profile 70% of the machine was busy.
  A refusal is late because it waits for one of the load's connections, which slow requests hold.
- **A write is three rounds on paced links.** Its median is 70 to 150 ms while requests are shed. We keep that, since [the pace is what saves the reads](roofline.md#what-each-mechanism-gains-by-itself).

The runs of `8a9f6ed`, just before, were stopped in their third round, once [they had shown a collapse](advice.md#a-queue-that-outran-its-advice). Its `load-4` had a read p99 of 6,543 and 1,657 ms, and 29,979 and 8,083 uncertain writes.
Its `load-2` had 70 and 156 ms. Its hot merchants failed nothing, and were over 50 ms in 2, 2 and 0 seconds, the moving one in 3, 6 and 5, and three of them in 1, 0 and 2.

**With no limit and no hot key, reads are no slower and cost no more.** `dc805c2` took turns with `fbf301c` on the faster machine, for three runs of 60 s. No request failed.

| | Read p99 | At `fbf301c` | Nodes' µs a request | At `fbf301c` |
|---|---|---|---|---|
| `unlimited` | 1.34, 1.42, 1.23 | 1.31, 1.32, 1.48 | 288, 299, 275 | 287, 288, 291 |
| `few-proxies` | 15.1, 16.7, 14.5 | 26.1, 16.9, 15.1 | 177, 176, 179 | 174, 177, 176 |

### A zone's return, a deploy and a login

These are of the same commit and machine, again with three runs of 60 s. Every answer was right.

| Case | Failed reads | Failed `PAWL.SET`s | Failed plain `SET`s | Worst read p99 as the fault began or ended | In any second | Seconds over 50 ms | Serves after, s |
|---|---|---|---|---|---|---|---|
| `zone-frozen` | 0; 12; 0 | 0; 0; 0 | 27; 41; 34 | 176; 181; 334 | 176; 181; 334 | 2; 2; 3 | 1.7; 1.7; 2.2 |
| `zone-empty` | 0; 0; 370 | 0; 0; 1 | 27; 26; 36 | 77.2; 119; 954 | 77.2; 119; 954 | 2; 3; 4 | 3.7; 3.3; 4.8 |
| `zone-silent` | 0; 0; 0 | 0; 0; 0 | 48; 35; 27 | 19.7; 23.4; 63.0 | 266; 129; 63.0 | 1; 1; 1 | 0.5; 1.6; 1.6 |
| `zone-cut` | 0; 0; 0 | 0; 0; 0 | 65; 53; 41 | 23.0; 17.2; 69.2 | 23.0; 17.2; 69.2 | 0; 0; 1 | 1.6; 1.6; 0.5 |
| `node-slow` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 13.4; 12.2; 222 | 13.4; 230; 222 | 0; 1; 1 | 2.0; 1.5; 4.1 |

**A zone always served again within 10 s, and no `PAWL.SET` was uncertain. But its restart still costs two or three slow seconds,** and in two runs of six some reads were refused.
In the second of the restart the nodes send 100,000 packets and use 11 cores, where they had used about 6. Seven nodes load their disks and copy from their witnesses, while a thousand clients log in.
Queues of 180 to 1,200 packets stand at some nodes. [Slower recovery](returns.md#recovery) would hide that, at the cost of the ten seconds.

A silent zone, a cut one and a slow node failed no read or `PAWL.SET`, and met the limit on every second in three runs of nine. Four of the other six missed in one second in which the hypervisor stole three to six times its usual share, and no queue stood.
The other two missed as the zone came back, with 63 and 69 ms.

| Case | Failures through proxies that kept running | Their read p99 as a fifth restart | The last of 200 serves after, s | The last of 1,000 | Slow seconds after all restart | All failed reads | Uncertain writes |
|---|---|---|---|---|---|---|---|
| `deploy` | 0; 0; 0 | 97.5; 105; 233 | 0.2; 0.3; 0.3 | 2.3; 2.0; 2.3 | 6; 8; 6 | 5,760; 9,672; 8,853 | 604; 1,292; 898 |
| `deploy-moving` | 0; 0; 0 | 164; 174; 116 | 0.5; 0.4; 0.3 | 1.9; 1.9; 1.3 | 7; 5; 7 | 5,863; 2,841; 10,723 | 751; 210; 1,089 |

**Proxies that keep running fail nothing, and have one slow second. Restarting all of them at once costs five to eight,** and then the cluster recovers by itself.
The starting proxies take 16 cores of this machine. Their logins are about 70,000 packets, and until they have their connections they read through other nodes, which takes more packets than a direct read. So queues of 2,000 to 3,000 stand for three seconds.
The failed reads include those that died with their proxy. [The deployment guide](../docs/deployment.md#7-run-a-proxy-beside-your-programs) says to restart them in waves.

| A new client, for all 20 nodes | `3c36bcf` | `fbf301c` | Share |
|---|---|---|---|
| Packets | 64, 79, 78 | 188, 192, 197 | 34%, 41%, 40% |
| CPU, ms | 13.1, 14.3, 13.1 | 28.6, 31.9, 27.6 | 46%, 45%, 47% |

**A third is missed.** [The floor](returns.md#the-floor) is 60 packets, which is 31%. The CPU was 26% to 36% on the faster machine. What is left is 20 TLS handshakes, at 0.7 ms each here.

## The first runs

These are all the runs that were made to judge b5f768a, whose Rust code is that of 676cf1a. The build before the work is fbf301c.
They ran on a 32-core machine that ran nothing else. Each case had a new cluster and a main phase of 60 s. The two builds took turns for three rounds, both with the rig and the load of b5f768a.

    testing/crowd/run --pawl BUILD --bench NEW_BUILD --seconds 60 --out ROUND CASE

Every answer was checked and was right, and no write was uncertain in any run.
The machine was virtual. Its cores waited for the host's for 21, 88 and 49 s in all in the three rounds of b5f768a, and for 17, 12 and 169 s in those of fbf301c.

Times are in ms. The rates, the p99s, the CPU and the packets are of the main phase, and the failures include the lead-in and the tail. CPU and packets are for each request served.
*Over* counts the seconds whose read p99 missed the limit: 50 ms from second 2 on for a hot merchant, 250 ms in the main phase of `load-2` and `load-4`, and 50 ms in the other cases.

| Case | Build | Round | Reads a second | Writes a second | Failed reads | Failed writes | Read p99 | In the median second | In the worst | Over | Write p99 | Nodes' µs | Proxies' µs | Packets |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `hot` | b5f768a | 1 | 14,278 | 721 | 0 | 0 | 25.2 | 23.4 | 65.7 | 0 | 75.6 | 285 | 239 | 4.30 |
| `hot` | b5f768a | 2 | 14,286 | 716 | 0 | 0 | 24.4 | 19.9 | 81.1 | 0 | 76.9 | 309 | 261 | 4.31 |
| `hot` | b5f768a | 3 | 14,290 | 708 | 0 | 0 | 25.3 | 21.7 | 47.3 | 0 | 82.7 | 292 | 244 | 4.30 |
| `hot-moving` | b5f768a | 1 | 14,267 | 712 | 9 | 0 | 28.9 | 24.9 | 68.0 | 4 | 103.6 | 274 | 228 | 4.35 |
| `hot-moving` | b5f768a | 2 | 14,257 | 717 | 3,148 | 0 | 30.2 | 25.7 | 75.5 | 3 | 99.6 | 294 | 244 | 4.38 |
| `hot-moving` | b5f768a | 3 | 14,296 | 707 | 0 | 0 | 32.0 | 25.6 | 75.3 | 6 | 113.0 | 284 | 239 | 4.34 |
| `hot-three` | b5f768a | 1 | 14,299 | 713 | 0 | 0 | 2.7 | 2.6 | 5.4 | 0 | 17.8 | 260 | 237 | 4.38 |
| `hot-three` | b5f768a | 2 | 14,312 | 718 | 1,206 | 0 | 9.6 | 2.8 | 31.2 | 0 | 50.5 | 292 | 261 | 4.43 |
| `hot-three` | b5f768a | 3 | 14,290 | 718 | 243 | 0 | 5.5 | 3.1 | 22.1 | 0 | 31.1 | 284 | 259 | 4.42 |
| `load-1.4` | b5f768a | 1 | 20,029 | 998 | 0 | 0 | 4.5 | 4.3 | 7.4 | 0 | 19.8 | 265 | 259 | 4.35 |
| `load-1.4` | b5f768a | 2 | 19,635 | 998 | 23,153 | 0 | 52.2 | 39.9 | 176.3 | 21 | 129.2 | 315 | 291 | 4.23 |
| `load-1.4` | b5f768a | 3 | 20,031 | 1,004 | 95 | 0 | 4.5 | 4.4 | 6.1 | 0 | 20.3 | 270 | 259 | 4.36 |
| `load-2` | b5f768a | 1 | 24,830 | 1,429 | 226,461 | 40 | 58.6 | 25.2 | 443.1 | 1 | 286.0 | 285 | 300 | 3.88 |
| `load-2` | b5f768a | 2 | 21,312 | 1,406 | 439,068 | 1,352 | 295.0 | 30.9 | 715.3 | 7 | 722.9 | 385 | 374 | 4.45 |
| `load-2` | b5f768a | 3 | 24,868 | 1,423 | 225,429 | 0 | 33.6 | 25.1 | 214.8 | 0 | 114.9 | 266 | 286 | 3.78 |
| `load-4` | b5f768a | 1 | 19,559 | 1,927 | 2,051,081 | 27,089 | 15,711 | 7,629 | 16,196 | 60 | 15,798 | 454 | 527 | 5.29 |
| `load-4` | b5f768a | 2 | 18,648 | 1,851 | 2,285,764 | 53,917 | 4,956 | 3,198 | 5,046 | 60 | 5,014 | 461 | 553 | 5.42 |
| `load-4` | b5f768a | 3 | 24,136 | 2,312 | 1,918,465 | 22,439 | 4,459 | 2,222 | 4,596 | 58 | 4,502 | 327 | 424 | 4.26 |
| `unlimited` | fbf301c | 1 | 14,261 | 718 | 0 | 0 | 1.43 | 1.42 | 2.1 | 0 | 4.8 | 280 | 249 | 4.51 |
| `unlimited` | fbf301c | 2 | 14,264 | 713 | 0 | 0 | 1.42 | 1.40 | 1.7 | 0 | 4.7 | 282 | 251 | 4.50 |
| `unlimited` | fbf301c | 3 | 14,270 | 717 | 0 | 0 | 1.48 | 1.45 | 2.2 | 0 | 5.0 | 296 | 260 | 4.51 |
| `unlimited` | b5f768a | 1 | 14,300 | 717 | 0 | 0 | 1.27 | 1.26 | 1.4 | 0 | 4.3 | 264 | 224 | 4.52 |
| `unlimited` | b5f768a | 2 | 14,277 | 718 | 0 | 0 | 1.32 | 1.31 | 1.5 | 0 | 4.5 | 276 | 237 | 4.53 |
| `unlimited` | b5f768a | 3 | 14,262 | 714 | 0 | 0 | 1.31 | 1.28 | 1.5 | 0 | 4.5 | 273 | 234 | 4.53 |
| `few-proxies` | fbf301c | 1 | 57,095 | 2,858 | 0 | 0 | 82.6 | 52.9 | 180.9 | 36 | 89.6 | 180 | 107 | 3.80 |
| `few-proxies` | fbf301c | 2 | 57,077 | 2,853 | 0 | 0 | 84.0 | 46.6 | 177.2 | 31 | 90.6 | 182 | 108 | 3.79 |
| `few-proxies` | fbf301c | 3 | 57,077 | 2,847 | 0 | 0 | 77.3 | 34.8 | 268.3 | 23 | 93.7 | 183 | 105 | 3.31 |
| `few-proxies` | b5f768a | 1 | 57,159 | 2,854 | 0 | 0 | 105.9 | 55.2 | 215.9 | 34 | 112.8 | 179 | 106 | 3.79 |
| `few-proxies` | b5f768a | 2 | 57,140 | 2,846 | 0 | 0 | 77.4 | 42.7 | 191.0 | 27 | 84.5 | 181 | 107 | 3.69 |
| `few-proxies` | b5f768a | 3 | 57,144 | 2,848 | 0 | 0 | 41.2 | 27.9 | 104.3 | 14 | 48.7 | 177 | 104 | 3.74 |

### A hot merchant: met for one, missed for a moving one and for three

The target is that no request fails, and that read p99 is under 50 ms in every second from 2 s after the change. No write failed in any of these runs.

- `hot` met it in all three rounds. The worst of the judged seconds had 31.5, 33.9 and 41.1 ms.
- `hot-moving` missed it in all three. The seconds over 50 ms were 12, 24, 48 and 54; then 3, 33 and 36; then 12, 15, 21, 30, 39 and 48. Each is a second in which the hot merchant changed.
  The rig allows 2 s only after the first change. Reads also failed in two rounds.
- `hot-three` met the limit on p99 in all three rounds, but reads failed in two.

In those four runs the failures began in the lead-in, at the usual load and before any merchant was hot. They were in second −3 (9 reads), in seconds −3 and −2 (243), and twice in seconds −3 to 1 (3,148 and 1,206).
`load-1.4` lost reads there too: in round 3 only in second −3, and in round 2 also in the main phase. So 6 of these 12 runs failed reads just after a new crowd began its load. These runs do not show why.

### An overload: missed, but for one round at twice the load

| Case | Round | Reads, against `load-1.4` | Writes | Read p99 | Write p99 | Writes' worst second | Writes' seconds over 250 | Refusals' p99, worst second | Read p99 from 3 s after the end, worst second |
|---|---|---|---|---|---|---|---|---|---|
| `load-2` | 1 | 124% | 143% | 58.6 | 286.0 | 1,024 | 2 | 163.3 | 2.7 |
| `load-2` | 2 | 109% | 141% | 295.0 | 722.9 | 1,428 | 8 | 431.6 | 2.0 |
| `load-2` | 3 | 124% | 142% | 33.6 | 114.9 | 383.5 | 1 | 48.6 | 2.3 |
| `load-4` | 1 | 98% | 193% | 15,711 | 15,798 | 16,490 | 60 | 16,171 | 14,066 |
| `load-4` | 2 | 94.97% | 186% | 4,956 | 5,014 | 5,222 | 60 | 5,030 | 2,396 |
| `load-4` | 3 | 120% | 230% | 4,459 | 4,502 | 4,661 | 58 | 4,596 | 2,320 |

Each is compared with the `load-1.4` of its own round, which in round 2 was 2% lower than in the others. Every request of these main phases that failed got `TRYAGAIN`.

At twice the load, enough was served and reads recovered in time in every round. Only round 3 had both p99s under 250 ms over the whole 60 s, and prompt refusals. No round had both under 250 ms in every second.
At four times the load, answers and refusals took seconds in every round, and reads had not recovered 3 s after the end. In round 2 slightly too few reads were served.

### No limit and no hot key: met in the crowd, and p99 undecided through a few proxies

In the crowd, each run of b5f768a had a lower read p99 and less CPU than any of fbf301c. Of 1.9 million rounds of reading in each run, none was handed to a node or diverted.
There were 2,124 to 2,252 second replies and 5 to 31 hedges, against 2,246 to 2,526 and 1,216 to 1,424 before.

Through 8 proxies the CPU is the same. Of 7.5 million rounds, 16 to 24 were handed to a node, against 16 to 31 before, and none was diverted.
The median run's read p99 was 77 ms against 83, but the runs range from 41 to 106 ms, and the load was late by nearly as much. So these runs cannot tell the builds' p99s apart.

### Where the load itself was late

Latency counts from when a request was due, so it includes the load's own lateness. That is recorded only up to 65.5 ms. Its p99 was at most 1.1 ms, except in these runs:

| Case | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `load-2` | b5f768a | 5.9 | 65.5 or more | |
| `load-4` | b5f768a | 65.5 or more | 65.5 or more | 65.5 or more |
| `few-proxies` | fbf301c | 65.5 or more | 65.5 or more | 56.3 |
| `few-proxies` | b5f768a | 65.5 or more | 65.5 or more | 37.9 |

So at 60,000 requests a second the load, with its four threads, did not keep to its schedule on this machine, even with no limit on packets. How much of `load-4`'s latency is the load's and how much is Pawl's is not known.

## The first runs of outages, deploys and logins

These are all the runs that were made to judge c96c4e4, whose Rust code outside the tests is that of ac31876. [The journal](returns.md) describes that work.
They ran on a 32-core machine that ran nothing else, in three rounds. Each case had a new cluster and its shortest main phase, which is 25 s for an outage and 20 s for a deploy.
Before each round, fbf301c ran `login` with the same rig and load.

    testing/crowd/run --pawl BUILD --bench NEW_BUILD --seconds 4 --out ROUND CASE

Every answer was checked and was right. **The machine was virtual, and its host was busy.** Its cores waited for the host's for 502, 109 and 28 s in all, in rounds of about 350 s.
The outages did worst in the round with the longest wait, and best in that with the shortest. Wherever reads took more than half a second, the load itself was late by 65.5 ms or more at p99, which is the most that it records.
So these runs cannot say how much of a miss is Pawl's and how much the machine's. Nothing was profiled.

Times are in ms unless they say otherwise. Failures include the lead-in and the tail.

### Outages: met for a slow node, in one round of three for a silent or cut zone, and never for a restart

The target is that no read or `PAWL.SET` fails, that read p99 is under 50 ms in every second, and that the zone serves again within 10 s. The fault ends in second 10. Each run had about 443,000 reads.

| Case | Round | Target | Failed reads | Failed `PAWL.SET`s | All failed writes | Worst read p99 | In second | Seconds over, of 30 | Ready after, s | Serves after, s | The load's lateness |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `zone-frozen` | 1 | Missed | 292 | 0 | 1 | 290 | 10 | 2 | 1.2 | 1.7 | 42.4 |
| `zone-frozen` | 2 | Missed | 331 | 0 | 0 | 441 | 10 | 2 | 1.6 | 2.2 | 63.0 |
| `zone-frozen` | 3 | Missed | 77 | 0 | 0 | 142 | 10 | 2 | 1.2 | 5.8 | 10.8 |
| `zone-empty` | 1 | Missed | 145,204 | 422 | 808 | 3,529 | 25 | 27 | 3.9 | Not by the end | 65.5 or more |
| `zone-empty` | 2 | Missed | 3,159 | 0 | 0 | 1,912 | 13 | 17 | 6.1 | Not by the end | 65.5 or more |
| `zone-empty` | 3 | Missed | 1 | 0 | 0 | 134 | 11 | 2 | 3.3 | 3.8 | 0.8 |
| `zone-silent` | 1 | Missed | 73,304 | 48 | 112 | 2,466 | 15 | 26 | 0.6 | 1.8 | 65.5 or more |
| `zone-silent` | 2 | Missed | 546 | 0 | 1 | 1,107 | 11 | 5 | 0.5 | 1.7 | 65.5 or more |
| `zone-silent` | 3 | Met | 0 | 0 | 1 | 38.4 | 11 | 0 | 0.5 | 1.6 | 0.4 |
| `zone-cut` | 1 | Missed | 12,473 | 25 | 175 | 1,009 | −1 | 3 | 0.5 | 0.5 | 65.5 or more |
| `zone-cut` | 2 | Missed | 0 | 0 | 47 | 1,338 | 21 | 8 | 0.5 | 1.1 | 65.5 or more |
| `zone-cut` | 3 | Met | 0 | 0 | 35 | 19.7 | 11 | 0 | 0.5 | 1.6 | 0.4 |
| `node-slow` | 1 | Met | 0 | 0 | 0 | 12.2 | 0 | 0 | 0.5 | 3.5 | 0.5 |
| `node-slow` | 2 | Met | 0 | 0 | 0 | 12.1 | 0 | 0 | 0.5 | 1.5 | 0.4 |
| `node-slow` | 3 | Met | 0 | 0 | 0 | 12.1 | 0 | 0 | 0.5 | 2.5 | 0.3 |

In round 1 of `zone-cut` the worst second came before the fault, so the fault did not cause it. `zone-frozen` was worst in the second of the restart in every round.
Round 3 of `zone-empty` missed although the load was on time, as [the earlier single runs](returns.md#recovery) did.

### Deploys: missed in every round

The target is that proxies which kept running fail nothing and keep read p99 under 50 ms, and that new proxies serve within 2 s. A fifth restart in second 0, and all in second 10.
The proxies that kept running are judged until then, on about 127,000 reads and 6,300 writes. The failures of all proxies include the requests that died with one.

| Case | Round | Kept: failed reads | Failed writes | Worst read p99 | In second | Seconds over, of 11 | The last of 200 serves after, s | The last of 1,000, s | All: failed reads | Failed writes | Worst read p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `deploy` | 1 | 271 | 23 | 1,624 | 8 | 3 | 0.2 | 3.9 | 4,398 | 271 | 3,949 |
| `deploy` | 2 | 0 | 0 | 86.6 | 0 | 1 | 0.5 | 1.2 | 4,740 | 208 | 1,695 |
| `deploy` | 3 | 0 | 0 | 135 | 0 | 1 | 0.2 | 1.4 | 6,570 | 202 | 1,833 |
| `deploy-moving` | 1 | 4,548 | 186 | 4,162 | 8 | 10 | 0.6 | 3.0 | 14,939 | 346 | 5,329 |
| `deploy-moving` | 2 | 2,724 | 0 | 145 | 0 | 1 | 0.4 | 1.0 | 25,623 | 410 | 1,842 |
| `deploy-moving` | 3 | 4 | 0 | 186 | 0 | 4 | 0.2 | 2.2 | 7,332 | 230 | 2,103 |

The load was late by 65.5 ms or more in all six runs. In round 3 of `deploy-moving` no shard was moving when the second wave came.

### A login: met for CPU in two rounds of three, and missed for packets

The target is a third of what a new client cost before. These figures are for all 20 nodes together, and include the client's first reads.

| Round | Packets, fbf301c | c96c4e4 | Share | CPU, fbf301c | c96c4e4 | Share |
|---|---|---|---|---|---|---|
| 1 | 183.1 | 83.8 | 46% | 36.5 | 11.0 | 30% |
| 2 | 199.6 | 85.0 | 43% | 38.9 | 10.3 | 26% |
| 3 | 182.4 | 88.1 | 48% | 35.6 | 12.9 | 36% |

That is more than the [68 packets](returns.md#the-floor) of earlier single runs on another machine, while fbf301c's count is about the same on both. These runs do not show why.

### The outages and deploys again, on a quieter host and with a profile

These are all the runs of 6c1253e, with the same command. All but the first ran under `perf`, which costs them something. Every answer was right.
In the outages the load was late by at most 1.0 ms at p99, so these misses are not the load's. *Queued* is the longest queue that was seen at any node's limit.

| Case | Failed reads | Failed `PAWL.SET`s | All failed writes | Worst read p99 | Seconds over | Queued | Serves after, s |
|---|---|---|---|---|---|---|---|
| `zone-frozen` | 0 | 1 | 34 | 67.3 | 1 | 0 | 1.2 |
| `zone-frozen` | 0 | 0 | 30 | 54.5 | 1 | 39 | 1.2 |
| `zone-frozen` | 0 | 0 | 26 | 76.7 | 1 | 217 | 1.7 |
| `zone-empty` | 0 | 0 | 36 | 123.5 | 2 | 257 | 3.2 |
| `zone-empty` | 0 | 1 | 32 | 65.7 | 1 | 262 | 2.7 |
| `zone-silent` | 0 | 0 | 28 | 12.4 | 0 | 1 | 0.5 |
| `zone-cut` | 0 | 0 | 64 | 10.3 | 0 | 55 | 1.0 |
| `deploy`, the proxies that kept running | 0 | 0 | 0 | 52.4 | 1 | 474 | 0.9 |
| `deploy-moving`, the same | 0 | 0 | 0 | 43.2 | 0 | 688 | 1.2 |

In `deploy-moving` only the first wave met a moving shard.

- **A restart misses only in its first second or two.** In the first of them the nodes send about 100,000 packets where they sent 52,000, and use 8.5 to 11 cores where they used about 3.
- **With old disks, the limit on packets is not needed for the miss,** since one run missed with no queue seen. In the profiled run the machine went from 7 busy cores to 25.
  Of the busiest half second, the proxies took 31%, loading the disks 16%, the nodes' workers 15%, recovery 14% and handshakes 10%. The profile names threads only, since the binary had no symbols.
- **With empty disks, queues stand at several nodes,** write p50 is 120 to 140 ms in that second, and recovery is 20% of the profile. That agrees with [the earlier runs](returns.md#recovery).
- **Restarting every proxy fills this machine:** up to 31 of its 32 cores, of which the starting proxies take 68%.
- **A zone's freezing now fails about 30 writes, where c96c4e4 failed at most one in most runs.** They end uncertain in the second of the freeze. We take that for the price of [a write with fewer round trips](cheaper-writes.md#round-trips).
  In two runs one of them was a `PAWL.SET`, which misses the target. [An announced write](cheaper-writes.md#round-trips) has since mended those.
