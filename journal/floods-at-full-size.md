# Floods, returns and deploys in the full crowd

## The problem

[The last study](where-a-flood-waits.md) had five busy cores. This one ran [the whole rig](../testing/crowd/README.md) on 32, and on 16 where it says so. Every answer was checked.
Floods lasted 6 or 8 s, so their first second weighs heavily. A figure is one run unless several are given.

## Most of the collapse was the rig's

The proxies ran at nice 19 on the cores of the nodes and the load. Seven restarting nodes, each of which thought that it had 32 cores, then took every core from them.
Equal priority starves the load instead. So each zone, the proxies and the load now have cores of their own. **Figures from before and after that change cannot be compared.**

| The rules of `5c7db111` | Shared cores, nice 19 | Own cores |
|---|---|---|
| Twice the load: reads a second, p99 in ms | 21,670 and 1,608 | 27,308 and 75 |
| Four times | 23,330 and 3,868 | 23,776 and 219 |
| Ten times | 22,972 and 11,258 | 24,516 and 779 |
| Cores stolen in those floods | 4.9 to 5.8 | 0.1 at most |
| A zone returns empty: failed reads, worst p99 | 1,248 and 1,727 | 0 and 190, on 16 cores |

The stolen time differs too, so the table does not say how much was due to each.

## Where the packets went

At four times the load, the nodes sent 56,000 packets a second to clients and 49,000 to each other, of 120,000. So what peers save, reads get.

| Tried at 2, 4 and 10 times the load | Thousands of reads a second | Read p99 in ms |
|---|---|---|
| Nothing | 27.3, 23.8, 24.5 | 75, 219, 779 |
| An allowance of 50 ms, alone | 26.3, 23.6, 23.9 | 84, 159, 549 |
| That, and shedding no more until the queue is 40 ms | 27.2, 22.9, 23.3 | 106, 442, 702 |
| An allowance of 33 ms, a pace of 25, fewer probes, and a first cut by the flood's size | 28.0, 27.0, 27.1 | 54, 113, 492 |
| That, with writes shed almost like reads, and deeper cuts | 28.0, 29.7, 30.3 | 66, 250, 485 |
| That, with a pace of 35 ms in place of the fewer writes | 28.2, 31.0, 26.2 | 54, 154, 530 |

The pace, the probes and the first cut were not measured apart. **Tolerating a longer queue was a wrong guess.** Reads that meet a write wait for its next three hops, so read p99 is about five times the longest queue.

## The allowance

A quiet client adds up the ages of its requests under way. Once they reach 100 ms, divided by the crowd's size in steps of 256, it sends nothing to flooded nodes.
Unlike the earlier window this needs no estimate of the delay, and it counts the wait for the client's own core. Its gain is where proxies lack CPU:

| Four times the load on 16 cores | Reads a second | Read p99 after the first second | Uncertain writes |
|---|---|---|---|
| Without | 26,187 | 1,663 to 2,029 ms | 812 |
| With, at any node that sheds | 30,394 | 175 to 314 ms | 14 |

At any node that sheds, it refused 2,500 reads after a simulated stall. So it applies only where over a third is shed, and that run now refuses 335, as it did before.
Cutting below four thirds of what a node has carried gained nothing that we could tell. A slow simulated network then shed up to 76%, so it was not kept.

The simulator lacked the clients' CPU, and now has `--client-cores`. With seven it behaves like the real run above. With six, a backlog still grows at four times the load:
the proxies are the bottleneck, the nodes have no queue, and so nothing is shed. That is not mended.

## What is left at ten times the load

The proxies' 14 cores are full, and refusing 120,000 requests a second takes about six of them. A request waits for a core when it comes and for each reply. That is why refusals take 50 to 390 ms.

## A zone's return

Recovery is what slows it. The survivors already send about 5,700 of their 8,000 packets, and 28 recovery loops each ask for up to eight shards' pages of 256 KB at once.
Queues reach 300 to 430 packets, writes take 200 ms, and the reads that meet them take 100. The dials come later, and cost the proxies two or three cores but no slow second.

Resting after each page, for three or eight times the witness's queue, left the worst p99 at 99 and 107 ms. **Two of those three runs failed reads, 14 and 741,** and the second had a p99 of 1.5 s.
They also had the longer dial window. The rest is not the whole cause: without it, six returns failed 3 reads in one run, and another had a p99 of 704 ms.
Our guess, untested, is the pacer. It starts at full speed, and once a page is 100 ms late it asks for more, which lengthens the queue that made it late. [A later study](page-window.md) found the causes.

## A deploy

A thousand proxies make 20,000 logins. Over 1.5 s that is more packets and CPU than there are, so a crowd's dial window is now at least 3 s.

| All proxies restart | p99 in each second from then | Reads failed after the first second |
|---|---|---|
| 1.5 s | 545, 1,406, 1,297, 887, 222, 7 | 73 |
| 3 s | 473, 300, 46, 8 | 0 |

On 16 cores, putting off dials to nodes with a queue did little. The first two seconds remain, in which a thousand processes start on 14 cores and read through coordinators.

## Nodes short of cores

They serve 60 to 77% of the reads, but about a quarter of the writes end uncertain. Bare acknowledgements to clients rise to 30,000 a second, and little is shed, since the load is no more than the nodes have carried. No lease lapsed. Nothing was tried.

## A proxy's CPU

Half is in the kernel. In the other half no function has over 3% of the total, and a read makes only the system calls that it must. We ran 150 proxies on one core, twice each way:

| | µs for a request |
|---|---|
| As built | 240, 246 |
| The heap in huge pages, for 5 MB more in each proxy | 243, 226 |
| Every proxy at the same addresses, by `setarch -R` | 210, 184 |

So a fifth seems to be the processor relearning the same code at each proxy's random addresses. We will not give up that defence, so the target of 200 µs is missed.
