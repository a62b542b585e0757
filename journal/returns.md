# A zone's return, and a deploy

## The problem

At `fbf301c`, in single runs of [the narrowed crowd](../testing/crowd/README.md), a zone's return took read p99 to 308 ms, or to 1,455 ms with empty disks, when 711 reads failed. New proxies needed up to 4.4 s to serve.
With a rebalance under way, 4% of reads and 40% of writes failed. A new client cost the nodes 182 packets and 28.5 ms of CPU. [The long runs](crowd-runs.md) have the result.

## The causes

| Cause | How we knew | Remedy |
|---|---|---|
| Each handshake used P-384 | A profile: 60% of the nodes' time was in its arithmetic. rustls picks it whenever both ends have it, whatever order they give | It is no longer offered |
| Each login made a read by a quorum, and sent the whole map | Nine packets a connection | The client gives its map's digest. Its login is checked at its first peek, and any read since then will do |
| Linux acknowledges a new connection's first packets one by one, and any second small one | Each socket's count of segments | The listener turns that off, and the login leaves with the handshake's last packet |
| Every client dialled a node at once, while it still loaded | | A client does not dial a node that is away, and then draws its turn from a window |
| A zone's loss sent every client to fetch the map | | No dial fails, so none is fetched. A fetch after a move is spread over the same window |
| Logins and closing connections counted as load | Nodes shed a third of the reads with empty queues | Only requests count |
| A node that had been slow was shunned for minutes | A quiet client timed it again only after 1,024 peeks | It is timed afresh when advice says that it is well |
| Recovery filled its witnesses' links | Their queues held up to 500 packets | A busy witness is asked for one page at a time |

We had guessed that the quorum read and the map were the login's CPU. Removing both took it from 28.5 ms to 26. Leaving out P-384 took it to 9.

## Who sets the pace

| Option | Verdict |
|---|---|
| A fixed gap between one client's dials | Right for one size of crowd. What suits 1,000 gives a node 40,000 handshakes in a second |
| One dial for so many requests | It scales with the load, but not with what a node can take |
| The listener accepts at its own pace | The kernel has answered the dial by then, and a client's first connection would queue behind others' twentieth |
| Go by pressure | The storm is over before the news is out |
| **The node says how large its crowd is, and each client draws a turn from a window of 2 ms for each** | Kept. A few clients dial at once, as before |

Until its turn, a client goes through the nodes that it has, as it always could. A busy client does not wait, and one with fewer than three connections takes a turn early.
That needed one new figure, the 2 ms, and no new detector. Only the last of these options was built. The others fell on paper.

## Recovery

With empty disks, in single runs, where the zone was ready after 2.2 to 2.7 s each time:

| Pages in flight for each loop | The worst second's read p99 |
|---|---|
| Eight, on links that are paced when busy | 178 ms |
| Fewer as the witness's queue grows | 181 ms |
| **One while a witness is busy, on links that are not paced** | **92 ms** |

That still misses 50 ms. Seven nodes with four loops each keep the busiest witnesses' links full, so those pace their writes, and the reads that meet a write wait for it.
Pausing between pages would meet the target, but a cluster that is busy for other reasons would then miss its ten seconds. We kept the promise.

## The floor

A connection now costs a node three packets: one each for TCP, TLS and the welcome. So a client of 20 nodes costs at least 60, and a third of 182 is 60.7. We measured 68 in a single run, and 84 to 88 in [the long runs](crowd-runs.md), and have not found what makes the difference. Only fewer connections could do better,
and then a read could not hedge to any replica.

## What an independent reading found

- **A fetched map's digest was kept without checking that it was of the same plan.** That plan's nodes then sent no map, and so passed the check. It took a cluster without TLS, planned afresh at the same addresses.
- **A client whose connections had all gone silent waited for its turn to ask,** which in a crowd of 16,000 took up to 33 s. That question no longer waits.
- **A fetch that gave a digest needed no quorum,** so a node that was cut off could answer it with an old map. It gives none now.
