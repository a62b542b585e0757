# The recorded check of cells, spares and the keeper

Independent testing recorded 969,733 requests to real nodes of commit `62c9e14e`, after the last change of the protocol. **It found no lost write and no wrong answer, no key was undecided, and no process panicked.**
Earlier runs, from `27325696` on, had 3.8 million more with no wrong answer. They found [one fault that was mended](#a-contested-write-was-refused-with-no-fault), and [five lesser ones](#lesser-finds).

## The method

The load and the checker are those of [the check of 0.4.1](check-of-0.4.1.md), with new faults. Only the load links Pawl's code, for the library. The harness is not in this repository.

- **Machines.** Each node and each of three client machines had a network namespace. Cuts were packet filters. A clone had a copy of its node's folder, and address translation decided who reached which.
- **Clients.** Each client machine used the library, a proxy and direct connections with TLS. redis-py 8.2 ran as a cluster client and at a proxy. Eight more connections crossed every cut, and stayed with whichever processes should have been shut out.
- **Keys.** They were plain, versioned, conditional, hashes or mixed. Values were unique, except on one kind of key that had only three, since an inquiry now knows a plain `SET` by its value. Another 5,000 registers were written only at the start.
- **The checker** searches for a linearization of each key. A refused write must never be seen, and one in doubt may take effect once at any later time. A second program judges times, errors, rights and the audit log.
- **The build** was the profile `suite`, with assertions. Two clusters at a time shared five cores of a busy machine, and the whole took ten minutes. A sampler noted when any thread had waited 150 ms for a core within about a quarter of a second, which we call *short of CPU*.

The plans were the default, but for fewer shards in the two large clusters. Many faults fell amid random cuts, pauses and slow disks. Every salvage had enough intact disks, so any loss would have been a bug.

## What really happened

| | 5 nodes | 9 nodes | 24 nodes, two cells | 21 to 22 nodes, and back |
|---|---|---|---|---|
| Shards | 512 | 512 | 120 | 110 |
| Requests | 330,919 | 392,216 | 135,067 | 111,531 |
| Nodes killed or stopped | 73 | 98 | 83 | 38 |
| Starts on an old disk | 27 | 36 | 33 | 22 |
| On an empty, damaged or foreign one | 10 | 11 | 14 | 7 |
| Processes paused | 41 | 38 | 43 | 30 |
| Cuts and partitions | 39 | 26 | 30 | 36 |
| Slow, hung or failing disks | 39 | 48 | 24 | 34 |
| Clones that served while the original ran | 6 | 7 of 8 | 11 | 8 |
| Machines replaced | 8 | 10 | 3 | 1 |
| Of those, by the keeper | 1 | 1 | 1 | 0 |
| Majorities of old processes woken together | 2 | 2 | 1 | 0 |
| Readmissions | 5 | 1 | 1 | 0 |
| Salvages | 7 | 5 | 1 | 0 |
| Revocations | 1 | 1 | 1 | 0 |

Of the replaced machines, 12 were paused, 6 dead, 3 running and 1 cut off. There were also two planned stops, three resets, an erasure, a retirement, a rotation of keys, and two imports on stalled disks.

**Old majorities.** Most of a cell's voters were frozen, one at a time, and each was succeeded by a clone or a spare. The old processes then woke together, in reach of only each other.

**The split and the merge.** Each command was killed while it moved shards, and a rack crashed. It was killed again between the two steps of the cells, as `pawl status` confirmed. A rack then crashed, nodes were cloned and the network was cut, before the command ran to its end.

The answers were of 421,641 reads, 67,040 plain writes, 45,855 versioned, 89,111 conditional, 67,462 of hashes, 33,696 deletes, 49,026 watches and 5,871 scans. Another 969 requests were `UNCERTAIN`, and 5,809 had no reply.

## Each promise

| Promise | Cases | Verdict |
|---|---|---|
| No acknowledged write is lost, and each register is linearizable. That takes in versions, conditions, hashes, scans, watches and `PAWL.INFO` | 38,837 keys | Kept |
| Registers that nobody touched are intact at the end | 20,000 | Kept |
| Nothing is served when every node has restarted, or after a stop | 28,092 requests | Kept |
| Restarted nodes do not vouch for each other, while those that remember are frozen | 2,932 | Kept |
| A node's old copy answers nothing | 1,860 | Kept |
| Nor does a replaced machine, even restarted from its old folder | 717 | Kept |
| Nor does a majority of old processes | 1,840 | Kept |
| The keeper's notes show a salvage that every disk is old | 2 | Kept |
| A revoked password gets nothing | 1,295 | Kept |
| A user stays within its role and prefixes | 29,553 | Kept |
| Commands behind a refused one on its key are refused | 18,981 | Kept |
| A write that waited in a paused server is refused | 35 | Kept |
| A connection from before a reset or an erasure writes nothing | 60 | Kept |
| The audit log has each write, and no refused one | 97,693 | Kept |
| A shard serves within 10 s of the last fault or command | 65 | Kept. The longest took 7.9 s |
| Requests are served while a rack is dead or silent | 37,121 | One write failed, when short of CPU |
| And in calm, a move or a rolling restart | 29,940 | Kept |
| A server gives up within 2 s | 146,311 | Kept |
| So does the library | 221,226 | Missed once, when short of CPU |
| An empty watch reply is on time | 5,194 | Kept |
| A plain delete is forgotten in about a minute | 828 scans | Nine listed one of over 100 s, four of them with CPU to spare |

The earlier runs missed the 10 s four times, each in a salvage that was short of CPU. They took 10.2 to 16 s, and one was counted from a first command that had asked for a flag. Those runs also had some tens of late or refused requests, all short of CPU but for the finds below.
One had 20 ms of delay on its packets, and one had calendars that were wrong by up to ten minutes. Neither was repeated on the last commit.
Several early runs failed for faults of the harness, such as misreading `pawl status`, and we mended those before the last run. The rules for paused servers and the audit log leave out rounds with clones, where an address does not say which copy answered.

Six scenes without load tried the operator's new refusals, and all held. Two redid a mistaken salvage after a restore, one of them from a colleague's folder, and every key was right or `LOST`. Two restored a backup without some nodes. In two, a colleague on the small side of a partition tried to add spares during a replacement.

## The checker can fail

- Two rounds of clones under `--trust-single-copies` gave 102 wrong keys. The old copies answered 546 of 823 requests.
- A good record was doctored in 22 ways, such as a stale read, a second winner of a version and half a hash. Of 132 changes, 130 were called wrong, and two were undecided, which also fails a run.

## A contested write was refused with no fault

This had been [seen once](testing-the-request-path.md#what-it-found), and not explained. With every client on a few mixed keys, 66 of 51,064 writes got `TRYAGAIN`, many after only 11 ms, and all in the cluster's first 15 s.

We first suspected the hand-over between a node's threads, but one thread did the same. The refusals came only from the nodes that had started first. Their first probe of a later node had waited for its dial, and a node that is well probes only its neighbour. So 0.9 s stood as that peer's distance, and a write forwarded there was given up for want of time.
With a second probe, none of 44,191 such writes was refused.

## Lesser finds

- `PAWL.SCAN` listed plain deletes for up to 204 s, while nodes kept restarting and salvages used old disks. In a run that ended calmly, none was older than 70 s.
- `pawl stop` was killed after the nodes had exited. Run again, it failed and advised `pawl readmit`, though the stop was complete.
- `pawl add` takes a partition that answers with TCP resets for nodes that are off, and so signs on its small side. That undid no replacement in four tries.
- A restore beside a node that still ran with the same keys caught up from that node, dropped its planned stop, and failed. The guide says to turn every node off first.
- One conditional write at a proxy was refused after 2.4 s, as every node died during a partition. We did not find the cause.

## The repeat after the last fix

The whole check ran again on `8c261428`, which has the mend of writes in doubt, with another seed and the `suite` profile. It recorded 968,007 requests, and every register was linearizable. All 65 healings took under 10 s, and both controls were caught.

**The command still exited with 1,** for two of 36,756 comparisons with the audit log. The judge matches lines to writes by the client's address and port, and a redis-py connection had used the same port 25 s before.
The two unexplained `ok` lines have the keys and times of two writes that redis-py had acknowledged. So the fault is the judge's. It was not mended, and the run was not repeated.

## What was not tried

- Large data, high rates, real machines, and power cuts that lose unflushed writes. Nor were clocks' rates changed.
- Two keepers, a keeper beside a silent rack, a replacement between the steps of a split, and more than two cells.
- Upgrades, full disks, memory quotas, and stock clients other than redis-py.
- `LOST` registers under load. The new rule for inquiries could panic there, which this check and its reading of that rule both missed. After the fix, rivals at every node wrote 48 such registers anew.
- Runs with extreme contention left 18 keys undecided, because the search ran out of steps. A longer search of five of them passed two, and did not end for the others.
