# Where a request waits in a flood

## The problem

In [the narrowed crowd](../testing/crowd/README.md) at `3fe51b93`, twice the load served 22,000 reads a second where `ad3bd54` had served 28,000. At four times the load requests waited 3 s, and a zone's return failed reads.
[The simulator](advice.md) showed none of that. So we measured real processes before changing a rule.

**Nothing here was run at full size,** which [a later study](floods-at-full-size.md) did. We had five cores of a machine that was busy with builds, so the times are noisy and only the counts are firm. At most 0.5 cores were stolen. All answers were checked, and no node's lease lapsed.
Both rigs are `--small`, with 9 nodes and a main phase of 6 or 8 s. A figure is one run unless three are given.

| Rig | Proxies, with 8 connections each | Packets a second for each node | Usual requests a second | What runs out |
|---|---|---|---|---|
| Half | 225 | 3,000 | 3,375 | CPU |
| Quarter | 112 | 1,500 | 1,690 | Packets, and at ten times the load CPU too |

The quarter rig has `NODE_SHARE = 0.25` in `size.py`, and a build with `FEW = 6` in `pressure.rs`. Otherwise its nodes would hardly ever shed.

## Where it waits

We counted the sockets with unread bytes, by `ss`, three times in each flood. This is four times the load in the half rig, which has 1,800 connections.

| Who had priority | Replies unread by the load | Requests unread by proxies | Unread by nodes | Read p99 | Writes a second |
|---|---|---|---|---|---|
| Nobody, as the rig was | 493 to 1,089 | 15 to 112 | 166 to 436 | 4.1 s | 439 |
| The load | 0 to 1 | 10 to 14 | 114 to 215 | 6.1 s | 105 |
| The load and the nodes | 3 to 488 | 693 to 851 | 3 to 8 | 3.4 s | 387 |

- **The seconds are spent waiting for a free connection.** By Little's law, 1,800 connections at 4,000 to 8,000 answers a second hold a request for under half a second. The rest passes before Pawl sees it.
- **A share cannot limit a backlog.** Each refusal frees a connection, which brings the next request at once. So the connections all fill with requests that were let through. Arrivals at a node
  then equal what it serves, and it sheds only what exceeds four thirds of what it has carried. In one run no read was refused in the flood, while reads took 6 s.
- **The rig starved its own load.** The load was one process among hundreds, and more than half of its connections could hold a reply that it had not read. Its report hid that, since lateness is capped at 65.5 ms.
  The proxies now run at the lowest priority.
- **Writes stopped when the nodes had to compete with the proxies.** A node also had only one process's share. That is the second row, in which 707 writes ended uncertain. In the third none did.

## Where the packets go

Counters in nftables split each node's 1,500 packets a second, in the quarter rig.

| | Replies to clients | Bare acknowledgements to clients | Data to peers | Bare acknowledgements to peers |
|---|---|---|---|---|
| Twice the load | 536 | 25 | 711 | 195 |
| Four times | 578 | 140 | 568 | 197 |

So at twice the load peers got 60% of the packets, while a third of the reads were refused. In a fourfold flood, 220 to 370 a second were the status loop's, mostly probes, which are never paced.
With starved nodes in the half rig, bare acknowledgements to clients rose to 770 a second, against 905 replies. The simulator has no CPU, so it shows none of that.

## The regression

We did not bisect. We made the rules that had changed since `ad3bd54` adjustable, and ran twice the load in the quarter rig.

| Alone | Reads a second |
|---|---|
| As it was | 2,204; later 2,168, 2,350 and 2,067 |
| No extra shedding to drain the queue | 2,181 |
| A pace of at least 15 ms while shedding | 2,584 |
| The same at 25 ms | 2,515 |

[The lighter pace](advice.md#a-lighter-pace) was 5 ms, plus 10 ms times the share that is shed. At twice the load that share is small, so links sent packets more often than under the old 10 ms, and reads were refused to pay for them.
That is the likely cause of the lost throughput. We could not reproduce the p99 of 0.6 s, so its cause is unknown.

## A longer pace, and a window

- **Kept:** a node that sheds anything paces its links at 15 ms or more.
- **Not kept:** while most of a shard's replicas shed, a quiet client has a window: its requests under way, times the delay, stay under 100 ms. A write has twice that.

These ran alternately in the quarter rig, in the adjustable build.

| | Before | Both changes | The pace alone |
|---|---|---|---|
| Twice the load: reads a second | 2,168; 2,350; 2,067 | 2,391; 2,346; 2,497 | 2,584 |
| Read p99 in ms | 72; 288; 104 | 230; 66; 184 | 300 |
| Ten times: reads a second | 3,137; 3,023; 3,062 | 2,954; 2,878; 2,875 | 2,816 |
| Writes a second | 218; 235; 273 | 449; 419; 454 | 259 |
| Uncertain writes | 7; 45; 0 | 0; 0; 0 | 6 |
| Read p99 in the second second, in ms | 4,469; 2,793; 1,393 | 464; 643; 561 | 1,758 |
| Read p99 over the flood | 5,428; 5,177; 2,862 | 1,774; 1,619; 3,149 | 2,614 |

At ten times the load the window nearly doubles the writes, and 5% fewer reads are served. A backlog still grows, probably because the proxies lack the CPU to refuse 13,000 requests a second.
At four times the load in the quarter rig there is no backlog, and the window made no difference that we could tell from noise: p99 was 509 to 984 ms without it, and 294 to 665 with its variants.

**The window multiplies a mistake.** After a simulated stall of half a second at the usual load, nodes briefly shed a little. The window then refused 1,500 to 3,600 reads in five seeds, and `a_stall_is_soon_forgotten` failed.
Applying it only once the replicas shed over half of their reads brought that down to between 41 and 335. But three more pairs of real runs showed no gain from that form: at ten times the load, p99 was 5.6, 5.3 and 5.4 s, against 5.6, 5.5 and 1.2 with neither change.
At twice the load they served 2,439, 2,774 and 2,221 reads a second, against 2,628, 2,727 and 2,072, so they do not confirm the pace either.
Other work was starving the proxies then, and in four of the six runs p99 was over 240 ms before the first flood. Both changes need a quiet run at full size.

## Other attempts

| | What happened |
|---|---|
| A fixed window of three | In the half rig, p99 fell from 6.1 to 1.9 s. But it would starve a client with 1,000 requests a second behind a short queue |
| A window as soon as one replica sheds | With starved nodes, p99 was 1.3 s against 3.2 for a majority and 5.7 for no window. But one restarted node could then fail reads |
| Adding 25 or 50 ms to each queue when ranking nodes, against herding | 2,759 reads a second in one run, and 2,302 and 2,213 in others |

With starved nodes, either delay-based window raised the uncertain writes from 206 to about 1,400, and cut the writes served from 189 a second to under 90.
The proxies spent the shared cores on refusals, and the nodes' CPU fell from 1.4 cores to 1 or less. Nodes need cores that their clients cannot take.

## Wrong guesses

- We expected the simulator to collapse once each client had only eight connections (`--connections 8`). At four times the load its worst read p99 was 144 ms.
- We expected a restarted node, which has forgotten what it can carry, to take its returning clients for a flood. The simulated `zone-restarts` refused no read after the return, with five seeds.
  Nor did a read fail in one real `zone-frozen` and one `zone-empty`, in which no node shed. Their worst p99 was 141 and 232 ms. So the failed reads at full size are not explained.

## What is left

- The targets of 250 ms for reads and 50 ms for refusals were missed at four and ten times the load.
- When proxies lack CPU, requests wait in their sockets. Nothing measures that wait, so nothing is refused.
- Probes between busy nodes take a sixth or more of the quarter rig's packets.

The code that was not kept is in two patches: [the window](patches/flood-window.patch), made near `1d57c7a1`, and [the adjustable rules](patches/flood-experiment.patch), made on `349d7151`.
