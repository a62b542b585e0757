# The target

The target is 500 million registers, 1.6 million reads and 80,000 writes a second, and 100,000 instances of the library, on 100 nodes of four cores. That is nine cells, each with a ninth of it.
It has not been run whole. [The last table](#where-each-row-stands) has each condition's present figure, and the sections before it are in the order of the work.

## One cell on one machine

`target.py 11 11000 healthy zone --seconds 12 --rate 184800 --merchants 400000 --shards 57 --workers 2 --ramp 5` ran on a quiet machine with 32 AMD EPYC cores, three times in turns. That is a cell's whole load and crowd, but only 1.2 million registers.
Each figure is the median second's, and every history was linearizable.

| | Cells (`e697db4e`) | Leases (`ec01d930`) |
|---|---|---|
| Healthy: read p50; p99, in ms | 7.6 to 9.5; 47 to 49 | 36 to 49; 123 to 169 |
| Write p99 | 90 to 100 | 191 to 253 |
| Around a zone's return with old disks: read p99 | 107 to 118 | 152 to 244 |
| Failed reads in the whole run | None | 0, 140 and 20,525 |
| Cores in use, with the instances | 26 | 26 |

### Later runs on one machine

These had a virtual machine with 32 cores, whose host was busy. The first was `target.py 11 11000 healthy zone rollback flood --seconds 12 --rate 61600 --merchants 200000 --shards 57 --workers 2 --ramp 3`.
`27325696` ran it three times, in turns with `e697db4e`. Every history was linearizable.

| | `27325696` |
|---|---|
| Healthy: read p99, in ms | 32.9, 22.6 and 14.3. `e697db4e` had 2.5, 34.6 and 7.4 |
| A zone's loss and return | 0 or 1 failed reads |
| A rollback of 37% of the shards | Writes were back within 1 s |
| Ten times the load | 563,000 to 584,000 reads a second were served, and failures ended within 2 s |

The second had the target's nodes and crowd, and a light load: `target.py 100 100000 healthy --seconds 10 --rate 36000 --merchants 50000 --ramp 30`. **A third run of each build timed out at 110 s.**

| | `27325696` | `e697db4e` |
|---|---|---|
| Read p50, in ms | 82; 52 | |
| Read p99 | 270; 163 | 671; 214 |
| Failed reads | None | |
| Failed writes | 1,096; 445 | 3,103; 719 |

The start took about 80 s and 1.9 million dials. The machine used 30 GiB, and a node had 6,500 to 8,600 clients.

## The question

The target gives a cell 44 cores, and its clients others. Here both shared 32, and used 26 of them. So that run cannot say whether the 48 ms is the nodes', the instances', or their wait for each other's cores.

1. With four cores for each node, and the instances elsewhere, does one cell serve its share of 55 million registers within twice the p99 of Valkey on the same network?
2. If so, do the faults of the target meet their limits there?
3. Do several cells each serve what one does?

The smallest cluster that answers the first two is 11 machines for the nodes, and enough for the instances that their own network is not the limit.

## One cell on 11 machines

Each node had a virtual machine with four AMD EPYC cores, in zones of 4, 4 and 3, with the default plan and 57 shards. Eleven more machines had 1,000 instances each.
The network is tunnelled in software on the machines' own cores, and an idle round trip is about 2 ms. **The hypervisor took from 5% to 60% of a machine's time,** and which machines it starved changed from minute to minute.
Valkey 9.1 ran on the same machines, with TLS, no replicas and 11,000 connections. It was not preloaded.

### A first run, of `e697db4e`

The bulk load made 63,000 writes a second, and was stopped at 38 million registers. Each row is one run.

| | Read p50, ms | p99 | Failed reads |
|---|---|---|---|
| The whole share, 184,800 requests a second | 70 | 336 | 5.4% |
| Valkey at that load | 20 | 4,252 | 0.3% |
| A third of it, through a zone's loss and return | 58 | 279 | 0.02% |

So the network was the limit for both, and these say little about latency. They did show three things.

- **A node sent 100,000 TCP segments a second, where Valkey sent 45,000,** with its workers on only 1.1 cores. We blamed the packets between nodes, and [sent fewer](busy-loops.md#peers-that-are-milliseconds-away). But most of both counts were the tunnel's own.
- **Reads were shed, though a node's workers used 0.4 of a core.** We take it that jitter alone gave the nodes their pressure, but did not read that from them.
- **A zone that returned with disks a minute old was not whole after 100 s.** Any pressure at a witness held the whole recovering node to one page in each round trip, for as long as the pressure lasted.

The first check reported 26 violations for Pawl and 454 for Valkey, with an allowance of 20 ms for the clocks. They had drifted 41 ms apart. With 45 ms, Pawl's history was linearizable. Later runs set the clocks first, and allow 8 ms.

That leaves the same three questions for a build with those changes, and whether the keeper restores a node of that size within five minutes. One more machine is its spare.

### A second run

This was `864c1ba8` with the first change to recovery below, on other machines of the same kind, which were as noisy. The last two faults had the second change too.
It loaded **55 million registers** in about 10 minutes, and a node then had 4.9 to 5.6 GB resident. In that load a node sent its peers 10,600 segments and 30 MB a second, and the tunnel added 58,000 segments.
Each row is one run, from 11,000 instances. Times are in ms. A versioned write that a higher one had overtaken is not counted as failed.

| Healthy | Read p50 | p99 | Failed reads | Versioned write p99 |
|---|---|---|---|---|
| The whole share, 184,800 requests a second, for 15 s | 61 | 419 | **16%** | 733 |
| Valkey at that load | 4.8 | 143 | None | |
| A third of it, for 12 s | 20 | 176 | None | 474 |
| Valkey at that load | 2.9 | 40 | None | |

| Fault | Target | Result |
|---|---|---|
| A zone is lost for 10 s and returns with old disks, at the whole load | 99.99% of reads served | **64%,** with a p99 of 1,191. The zone was not whole after 165 s, of which the last 110 had no load |
| Three nodes in two zones return with disks that are 13 minutes old, at a third of the load | Every shard writes within 10 s | **About 22 s,** of which 9 to 15 went in reading the disks. Three fifths of the writes had stopped. Eight more writes failed in the next 11 s. The nodes were whole after 70 to 80 s |
| A node dies for good, at a third of the load | Full strength within five minutes | The keeper replaced it after 122 s. It was whole after 292 s, **but only since the load had ended** 17 s before. Nine seconds before that, 30 of its 40 shards were still to go. Six reads of 17 million failed |

**The cell did not hold its share, so we ran no more cells.** The flood, the clients' restart and the growth to nine cells have no figure from separate machines.

Every history was linearizable, each checked by itself. The last was five minutes long, and showed four violations with the usual allowance, all in its last 40 s and by under 1 ms. The clocks were 14.5 ms apart a minute later, and with an allowance of 12 ms it had none.

**One rollback halted two shards.** We restarted four nodes while a notary of those shards had still not recovered from the zone's loss, nearly four minutes before. That is five members, and past the bound. A salvage opened them in 5 s. So a slow recovery is not harmless, even if no write awaits it.

### Why it missed

- **Healthy.** The busiest nodes had their tunnel's one thread at 0.85 of a core, and their workers at 1.2 of four. Others lost a third or half of their time to the hypervisor. A read waits for a majority of the cell, where Valkey's waits for one node, and the overload rule refuses reads once a queue stands.
  We think that those are the causes, but could not part them on these machines. The first run refused fewer reads, with the older rule and other machines.
- **Recovery from an old disk** is made of round trips. A disk that lacks a hundredth of 40 million registers needs about a million questions by our estimate, and a pull held 32. The recovering threads used a quarter to a half of a core.
- **A copy to a spare** took over five times as long for each shard under load as without. A window of pages grows only while they come within 5 ms of the quickest, which we think that this network's jitter prevents.

| Change | What it gained |
|---|---|
| A recovery gives way to busy peers for only 30 s | Not timed by itself. With it alone, the zone was still not whole after 165 s |
| A pull has up to 256 questions, by its peer's distance | Three nodes were whole after 70 to 80 s, of which the first 60 were under load. That is another fault than the zone's, so it is a sign and not a measure |

The third run tried changes for the spare's copy, for the time that a disk takes to read, and for the refusals.

## The questions for a third run

The simulator's noisy machines refuse 0.03% of the reads at eight times its usual load, and not 16%. And this kernel cannot add jitter to a link. So these are left for one cell on separate machines:

1. Were the refusals needed? A build that can leave out the limit, or all pressure, and that logs each beat, should show what the nodes took for a queue.
2. Do a window that allows for jitter, and a load that begins with the awaited shards, shorten the recoveries of 55 million registers?
3. At a load that one cell holds, do three cells each serve what one does?

## A third run

The machines were of the same kind and as noisy, and had no AVX-512. The build was `27325696` with the three changes below, and [switches](patches/target-switches.patch) to undo them.
The load was `testing/workloads/all-small.toml` with its Zipf skew, over TLS, from 1,000 instances on each of 11 machines. A cell's share is 184,800 requests a second.
Every history was linearizable, each checked by itself, with 8 ms allowed for the clocks, or 12 in the rollbacks, the zone's return and the copies. One run without the limit and pressure lost a load machine, and was neither read nor checked.
Valkey had 11,000 connections and a range of 600,000 keys, and was not preloaded. Times are in ms unless they say otherwise.

### Why reads were refused

**Pressure was needed, and the limit was wrong.** At the whole share a node's machine had about one core idle, since the tunnel took more than the workers did.
With no pressure, no limit and no wait between checks, the cell collapsed in its one run: 27% of the reads failed, and p50 was 523. With only that wait removed, p50 was 54 against 51, so it stays.
A node at full pressure puts 5 to 15 ms between its packets to a peer. We take that for most of the gap to Valkey, but did not measure it apart.

The logs of the beats showed the fault. Nodes with the same median delay of 6 to 10 ms either carried 1,000 arrivals a beat, or shed up to 96%.
Those that shed had met one hiccup in the load's first second, before they knew what they could carry. Their limit began far too low. Any delay over 5 ms then lowered it, and any over 25 ms kept it from rising faster.

We replayed the delays of two such runs, from 20 starting points at each node, against a model of a node's clients. The model's delays do not depend on its load, so all that it sheds is a mistake.
[The patch](patches/limit-after-a-hiccup.patch) has the first six of these rules.

| Rule | Shed in the replays, % | The simulated crowd's tests |
|---|---|---|
| As it was | 27.7; 21.4 | Pass |
| The limit follows the least delay of six beats, in place of two | 22.6; 10.6 | Not run |
| It ends if the queue goes before clients could act | 23.1; 17.8 | Not run |
| Both | 18.8; 8.8 | Not run |
| It rises quickly until a queue of 50 ms has stood for six beats | 8.5; 1.3 | Three fail, with a flood's p99 over 250 ms |
| Until one has stood for 0.4 s | 4.4; 1.3 | Not finished |
| It rises quickly again whenever a calm finds more arrivals than the limit | 7.5; 2.7 | The same three fail |
| **It rises quickly until a queue of 25 ms has stood for six beats** | 13.5; 2.8 | Pass |

Then the old rule and the new took turns on fresh clusters of 600,000 registers, for 12 s each. One load machine connected too late in all but the first, so **those five had ten elevenths of the load.**

| | Failed reads, of 2 million | Read p99 | Nodes that shed over 5% |
|---|---|---|---|
| Old | 51,237; 0; 1,860 | 737; 96; 91 | 5; 1; 4 |
| New | 1; 0; 2 | 201; 94; 104 | 1; 1; 1 |

One more run of the old rule, at the whole load, had failed 62 reads. So it fails by luck, and these few runs show a gain only roughly. A node that loses a third of its time can still get a limit that is too low.

### A copy under load

Our guess was right. Pages took 8 to 18 ms with one in flight, so the window stayed at one. A page that is asked for alone has queued behind no other, so the window now allows for what those vary by.
Three nodes of one zone were given empty disks together, each with its own rule, at a third of the share. Each copied 25 million registers and 14 million of a notary's.

| | Pages in flight | Whole after, s |
|---|---|---|
| As it was | 1 to 2 | 171, which was 8 s after the load had ended |
| **Allowing for jitter** | 6 to 9 | 108 |
| That, and bearing a queue of 50 ms once 30 s have passed | Not seen | 66 |

That is one run on three different machines. The last rule was not kept, since on a narrow link it would hold every read up by 50 ms and gain nothing.
In the unit test's model, with 5 to 25 ms of jitter, 2,021 pages come in 10 s where 530 did.

### Loading after a rollback

The shards that writes await already went first, but only once the whole log had been read. Now they do throughout. Four nodes, with three replicas of 37% of the shards, returned with disks that were 5 to 7 minutes old and not in the page cache.

| One run each, at a third of the share | A node's last awaited shard was loaded after, s | Its whole disk | The last write failed after | Failed reads |
|---|---|---|---|---|
| Before, with a profiler on one node | 13, 17, 19, 20 | 18 to 29 | 30 | 18,929 |
| After | 7, 13, 14, 17 | 20 to 22 | 28 | 500 |

**That is no clear gain, and the target is still missed.** We take the failed reads for [caught writes](bug-caught-write.md), which depend on luck, and did not look at their keys.

The order is not the limit. The loaders got 1.8 of the four cores, since the tunnel took 0.75, the comparison of loaded shards 0.55, and the hypervisor 0.5. They needed about 36 s of CPU, which is 1.4 µs a register.
The kernel had 45% of their profile, led by new pages and reads. No function of ours had 4%. On a busy node three fifths of the shards are awaited, so their load alone takes 12 s there.
To meet 10 s on such machines, a replica would have to vote before its shard is in memory. That was not designed.

### Three cells

A default plan makes only two cells of 33 nodes in three zones, so this compares 12 nodes with 36. Each cell had 600,000 registers, 11,000 instances and a third of a share. Fresh clusters took turns, for 15 s each.

| | Reads a second | Read p50 | Read p99 | Failed reads | Reads answered by a replica |
|---|---|---|---|---|---|
| One cell | 58,700 | 11.1; 10.4; 11.2 | 61; 31; 28 | None | 86% |
| Three | 176,100 | 16.9; 16.0; 16.4 | **140; 62; 91** | 14; 0; 0 | 44% |

**Three cells each served what one does, at the same cost, but p99 grew two- to threefold.** A node's workers used 0.6 of a core and it had 4,000 clients, in both. Three were not run at the whole share.

A quiet client keeps four or five connections, whatever the number of cells. With one cell, one of those usually leads to a replica of the shard. With three it usually does not, and that node must wait for two replicas as well as for its check.
We think that this is the cause. Three times as many machines are also likelier to include a starved one, and the hottest key has three times the load. We did not part these, and **tried no fix.**
With nine cells a client would have one node in each, so the share that replicas answer should fall little further.

## Where each row stands

These are from the third run, with 55 million registers on 11 machines except for growth. Each is one run, and misses are in bold. The network is slower than the target's, so the aim for latency is twice Valkey's p99.

| Condition | Load | Target | Result |
|---|---|---|---|
| Healthy | The whole share | Twice Valkey's p99 | No request failed in 15 s, and three writes in the warm-up. Read p50 38 and p99 **169**, and write p99 **338**. Valkey had 4.9 and 37 half an hour before, and later 6.0 and 4,837 with 0.5% failed |
| From one cell to three | A third on each | Read p99 grows by under a quarter | **From 31 to 91** in the median run. Nine cells were not run |
| A zone is lost for 10 s, and returns with disks a minute old | The whole share | 99.99% of reads served | **94.0%,** with a p99 of **428,** and 2.7% of the writes failed. It was whole after 127 s, of which the last 12 had no load |
| A rollback of 37% of the shards | A third | Every shard writes within 10 s | **28 s** |
| A node dies for good | A third | Full strength within five minutes | 202 s, all under load. The keeper waited for 120 of them. No read of 15.8 million failed, and 452 writes did |
| Ten times the load for 5 s | From a third | The usual load is served, and all is normal within 10 s | At least 207,000 reads in each second, where 58,700 is usual. Nothing failed from 1 s after it |
| Every client restarts within a minute | A third | The same | No request failed. Read p99 was 62, and 144 in the worst second |

In the last row a new instance takes over from the old one once it has connected, as in a rolling deployment. `target.py` plays it as `restart`.

The zone's row misses because these machines have no room to spare at the whole share. Seven nodes then need more than they have, we think, and refusals went on at a falling rate for as long as the zone was recovering.
