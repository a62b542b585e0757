# Bounding memory under an overload

**The problem.** Replicas fill up together, and a crash of all of them halts their shards until a person salvages them. The quota counted only each register's newest record. Everything else had a limit by count, or none, and a count that suits 100 bytes allows gigabytes of hashes.

**The rule.** Whatever grows with the load counts in bytes, against a pool that follows from the quota. A shard or a link may take as much of a pool as is left free. [The manual](../docs/deployment.md#memory) lists the pools.

## Where the memory was

[`overload_passes_the_container`](../testing/bugs/mended/overload_passes_the_container.py) mixes the largest values, hashes and commands on 600 connections. One node is killed and recovers, and another stalls for 2.3 s at a time. The quota is 200 MiB, which a container of 522 has by default. With their data the nodes take about 225.

Five nodes and the clients shared four cores of a busy machine. Each row is one run, by peak resident size. No memory cgroup was used.

| Build | Load, s | Highest peak, MiB | Commands served | What was left |
|---|---|---|---|---|
| Release 0.5.0 | 8 | 1,231 | 8,534 | |
| Unsettled records and clients' operations counted | 12 | 650 | 5,524 | Each worker's links held up to 16 MiB each, in buffers of 32 |
| Late reads ask for no value that they have, and links share a pool | 12 | 489 | 19,904 | Each worker held one or two commands of 1,024 hashes |
| Pipelines wait for memory, and commands on many keys hold no fields | 12 | 418 | 62,970 | |
| Smaller pools for small quotas | 24 | 372 | 108,971 | |

The first row is a release build, and the others are `dev` builds.

With the fixes for the finds below, on 1,200 connections for 16 s:

| Quota, MiB | Container | Highest peak | Ten seconds later | `pawl user remove` had succeeded after |
|---|---|---|---|---|
| 200 | 522 | 395 | 270 | 0.9 s |
| 96 | 256 | **279** | 172 | 0.5 s |

The clients wait for their replies, so the load is in what they have outstanding, and not in a rate that was measured to be ten times the nodes'.

## What was tried

| Option | Verdict |
|---|---|
| Count unsettled records toward the quota itself | Not built. A rewrite of the same size would get `OOM` in an overload, and clients give up on that |
| Refuse every query while unsettled records fill their pool | Built first, and **it never ended.** After a second or two a finisher is outbid, and must query and store under a new tag. Such requests are now marked, and are always taken |
| Count a read when its record comes | Too late for a node that has no replica. A read counts as the mean of the last 256 replies |
| Take that mean from outcomes | Not built. In a stall there are none, just when records pile up |
| Only refuse when a pool is full | Under 4% of the commands were served. Holding pipelines to one command at a time served three times as many |
| Throttle by resident size | Not built. It does not fall when the data is over the quota, so even deletes would stop |

## What independent testing found in it

| Find | Cause | Fix |
|---|---|---|
| Versioned writes of 4 KB took nodes to 182 MiB in containers of 128 | A promise keeps its record for two seconds or more | Promises count, with their keys, and hold new writes back. The peak was then 120 here and 132 in that testing |
| With a round trip of 600 ms, [a brief load](../testing/bugs/mended/brief_load_stops_all_writes.py) then stopped all writes for 13 s | Only age freed promises, and distant ones last long | Past their pool, members forget the older ones at each poll. Writes that are under way may be outbid |
| [Deletes of 1,024 long keys](../testing/bugs/mended/long_keys_pass_the_container.py) took a node to 448 MiB in a container of 256 | An operation counted only its value | It also counts its key, and 1 or 2 KiB for its state. The peak was then 232. A command is taken or refused whole |
| [Six clients with one large reply each](../testing/bugs/mended/few_large_replies_drop_clients.py) lost connections | We had divided the slow clients' budget among the workers | Each worker may again have 32 MiB, unless the others have left less |

## The cost

- A read of a register no longer updates the node's count. It adds to its worker's counts, and loads one shared number. No benchmark was run for this change alone.
- A node with a small quota has fewer large operations under way, which limits their rate between distant sites.
- Such a node has less room for watches.
- A full member may pass its quota by four margins, where it was one, but only for half-stored writes that its shard cannot finish without it.

## Still not counted

The pools have floors, so a container of 256 MiB is too small for them all at once.

Each connection holds its TLS state, up to 32 KB of input and up to 1,024 commands. With 600 connections to each node the peak was 357 MiB. Tens of thousands of deep pipelines need a lower quota.
