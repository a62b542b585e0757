# Twenty machines at `cb9c287`

Every figure here is of commit `cb9c287`. No run gave a wrong answer. Twenty nodes held ten times [the customer's load](../docs/glossary.md#tests-and-measurements), and through the library
or the proxy no fault or move failed a read or a `PAWL.SET`. But an overload made reads collapse, and a very hot merchant cost more than we aimed for.
The library's handling of hot keys and busy replicas was changed afterwards, in `709e4a6`, and **these runs have not been repeated in full with that change.**
A partial repeat on slower machines failed many writes at ten times the load, which led to [a further change](too-many-writes.md).
[The journal](separate-machines.md) has earlier commits' runs, among them the rack event and the power loss of a whole site.

| Target | Result | Verdict |
|---|---|---|
| Read p99 within 1.3 times Redis Cluster's, through the library | 1.06 times, by the medians of three turns | Met |
| Within 1.5 times, through the proxy | 1.28 times. One turn was 1.7 | Met, within the noise |
| Write p50 within four bare round trips and a flush | 15.0 ms against 10.7 | **Missed** |
| A machine or a zone is lost and recovers: no read or `PAWL.SET` fails | None in 35 faults | Met |
| The worst second's read p99 within 3 times the healthy figure | 1.4, 2.5 and 3.3 times | **Missed** in one run of three |
| The same at three times the load | 3.8 and 6.3 times | **Missed** |
| From 10 nodes to 20 and back to 12, with no request refused | None failed | Met |
| Read p99 within 2 times the healthy figure in every second of that | Library 1.6 times, stock clients 2.7, proxy 3.8 | Met by the library, **missed** by the others |
| Peak throughput rises with the nodes | 787,000 a second on 10, 810,000 on 12 and 1,243,000 on 20 | Met |
| Ten times the load with no failure | None in three runs. At fifteen times, 42% of reads failed | Met, with little to spare |
| On 20 machines, 80% of even traffic's peak with the customer's skew | 86% | Met |
| The same with a hot merchant under rotation | 71% | **Missed** |
| On 100 machines, 50% with the customer's skew | 53%, but 32 to 35% when overloaded | Met only short of overload |
| The same with the hot merchant | 26%, and 9 to 12% when overloaded | **Missed** |

## The machines

The 20 nodes were in zones of 7, 7 and 6, with 200 shards, notaries and 2 million registers. Client TLS, peer TLS, sealing and flushes were on. Each node had a virtual machine
with 4 AMD EPYC cores and 16 GB, and ran with `--workers 2`. The load came from 32 more of the same size. **No figure includes an enclave's overhead.**

- **The network is tunnelled in software, on the machines' own cores, and slows as it carries more packets.** So the tables show the bare round trip:
  a `PING` from the same load machines to the same nodes during the same run. Expect lower latency from a real network.
- **The machines were noisy,** and their processors can differ. "Stolen" is the share of a run that the hypervisor took from the worst-hit machine.
  In single seconds it reached 60%. That sets much of every p99 here, Redis's too.

Each run lasted at least 60 s, and none was thrown away. Its recordings were checked together with every earlier write to that cluster, 2 billion operations in all.
The checker allowed 3.2 to 5.9 ms for the measured difference between clocks, and 12 ms in one run. A read that was stale by less could have gone unnoticed. Times below are in ms.

## The three ways, beside Redis Cluster

The load is `customer-fetches.toml`: 126,000 requests a second, with half of the reads fetching a whole merchant. Redis 7.0.15 had a node on each of the same
20 machines, with no replicas, TLS or persistence. The first three ways took three turns, and stock clients had one run after them. No request failed.

| Way | Read p50 | Read p99 | `PING` p50 | `PING` p99 | Write p50 | Write p99 | Stolen, % |
|---|---|---|---|---|---|---|---|
| Redis Cluster, 40,000 connections | 1.3, 1.4, 1.5 | **5.6, 8.3, 9.2** | 1.3, 1.4, 1.6 | 5.5, 8.3, 9.2 | 1.3 to 1.5 | 5.6 to 9.2 | 17, 26, 31 |
| Library, 32 instances | 2.0, 2.3, 2.5 | **6.2, 9.0, 8.8** | 1.8, 2.1, 2.2 | 5.6, 8.3, 8.1 | 12 to 15 | 22 to 30 | 11, 21, 25 |
| 32 proxies, 1,250 programs each | 2.4, 2.7, 2.5 | **9.5, 12.2, 10.6** | 2.0, 2.4, 2.1 | 7.5, 11.6, 8.3 | 14 to 16 | 27 to 36 | 14, 28, 22 |
| Stock clients, 40,000 connections | 5.7 | **20.9** | 2.5 | 11.2 | 15 | 43 | 12 |

- **Noise that slows both sides flatters a ratio.** Among the load machines that lost under 2% of their time, the median one had a read p99 of 4.8 to 5.9 with Redis, 5.3 to 6.5 through the library
  and 6.1 to 7.0 through the proxy. That too is within the targets. At p50 Pawl takes 1.5 to 1.9 times as long as Redis, mostly because its extra packets slow the tunnel.
- **The proxy's hop** cost 0.13 ms at p50, timed by a `PING` that the proxy answers itself. At p99 it cost 0.7 on those quiet machines, and 4.7 to 5.8 on machines that lost over 10%.
- **A write misses its target because a round between nodes is slower than a `PING`.** In the stock clients' run a `PING` took 2.5 ms and a flush 0.7. By the nodes' own metrics, a read's one round
  took 3.3 ms on average. A write's three rounds and flush took 13.6, and two of those rounds wait for the slowest member of a write quorum.

### What to deploy

| 40,000 instances that use | Connections at each node | CPU a request, in µs: nodes | Programs | Proxies |
|---|---|---|---|---|
| The library | 40,000 | 90 to 91 | 76 to 78 | |
| A proxy on each machine | One for each machine, and for each further thread of its proxy | 89 to 92 | 44 to 45 | 88 to 89 |
| Stock cluster clients | Up to 40,000, since each connects to every node that it has a key for | 98 | 52 | |
| Redis Cluster, for comparison | The same | 26 to 27 | 45 to 47 | |

The CPU is that of the runs above, and the programs' includes making up requests and judging the answers. With 1,024 quiet instances of the library it rose to 114 µs, and reads took nearly twice as long.

**Run a proxy on each machine that has many instances, whatever their language.** Link the library into services with up to a few thousand instances in all, which saves about 55 µs a request.
An earlier commit ran [4,008 instances, and 512 proxies](separate-machines.md#many-quiet-instances). In a larger cluster each instance [keeps only some of the nodes](../docs/clients.md#many-clients).

## Faults, through the library and the proxy

Each column is one run of 95 s, with 32 instances or proxies unless it says otherwise. Each fault lasted 6 s. The machine coordinates the hottest merchant's writes, and its zone has two of that merchant's
five replicas. A cell is the read p99 of the worst second, from the start of that fault to the start of the next. "Healthy" is the median of the nine seconds before the first.

| | Library | Proxy | 1,024 instances | Library, 3 times the load | Proxy, 3 times |
|---|---|---|---|---|---|
| Healthy | 9.3 | 15 | 29 | 24 | 30 |
| Healthy `PING`, p50 and p99 | 2.7 and 8.3 | 2.4 and 11 | 5.0 and 27 | 6.4 and 19 | 6.5 and 18 |
| Stolen, % | 21 | 20 | 30 | 39 | 42 |
| Machine silent | 12 | 14 | 41 | 29 | 67 |
| Machine frozen | 12 | 14 | 31 | 30 | 62 |
| Machine cut off from its peers | 11 | 13 | 22 | 25 | **113** |
| Zone silent | 20 | 16 | 22 | 41 | **106** |
| Zone frozen | **31** | 25 | 31 | **75** | **106** |
| Zone cut off from its peers | 14 | 39 | 19 | **78** | 79 |
| Zone silent, loses power and restarts | 17 | 19 | 39 | **155** | **103** |
| The worst, as a multiple of healthy | **3.3** | 2.5 | 1.4 | **6.3** | **3.8** |
| Reads and `PAWL.SET`s that failed | 0 | 0 | 0 | 0 | 0 |
| Plain `SET`s that failed | 358 | 370 | 615 | 1,202 | 1,139 |

The build that was measured never sent a plain `SET` twice, so those that were at a node when it was lost failed, as did those that a cut-off node refused. Each miss lasted one second:

- **The 155 and the 103** came as the restarted zone recovered. Every client was slow, and `PING`'s p99 was 111 and 40.
- **The 113 and the first 106** came from two load machines, one of which lost 57 to 60% of that second to the hypervisor.
- **In the 75, the 78 and the second 106,** a surviving node lost 38 to 44% of the second, and `PING`'s p99 was 50 to 70.
- **The 31** hit nine of the 32 instances, while `PING` was as fast as ever. Its cause was not found.

## Growing and shrinking

Half of the customer's load went through the library, and a quarter each through proxies and stock clients. No client was restarted. A cell is the read p99 of the
median second before the move, and then of the worst second during it.

| Move | Copied | Took | Failed | Library | Proxy | Stock clients | `PING` p50 and p99 | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| 10 nodes to 20 | 4.3 GiB | 84 s | 0 | 14, 17 | 12, **46** | 22, **45** | 2.9 and 12 | 38 |
| 20 nodes to 12 | 3.5 GiB | 107 s | 0 | 9.7, 15 | 5.8, **19** | 8.6, **23** | 2.2 and 8.0 | 17 |

Of the 21 seconds in which the proxies missed the target, `PING`'s p99 from the same machines rose with the reads' in 20. Stock clients missed it in one second of growing, as `PING` slowed too, and
through the end of shrinking, because 12 nodes are busier than 20: with no move under way they then had a p99 of 19. **The load ended 2 s before `retire` did,** so no run covers its last step, which shuts the emptied nodes out.

A third run grew from 12 nodes to 16. The operator's command was killed twice and run again, and then a zone lost power for 10 s. The command carried on unaided, and the move took 78 s in all.
The library and the proxies failed 29 plain `SET`s and nothing else. Stock clients lost 3,128 requests to timeouts and broken connections.

## Peak throughput, skew and overload

These runs go through the library, with reads of single registers. A peak is found with a fixed number of requests under way. In the hot merchant's load, one merchant draws 40% of the reads while it is being rotated.
The 100 nodes had 2 cores and one worker each, and lost about 20% of their time to the hypervisor when busy.

| Nodes | Load | Under way | Thousands served a second | Failed | Read p50 | Read p99 | `PING` p99 | Write p99 | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| 10 | The customer's skew, before growing | 16,384 | 787 | 0 | 13 | 50 | 35 | 194 | 23 |
| 20 | The same, after growing | 32,768 | 1,243 | 0 | 17 | 67 | 45 | 264 | 25 |
| 12 | The same, after shrinking | 19,648 | 810 | 0 | 15 | 63 | 41 | 235 | 20 |
| 20 | Even | 32,768 | 1,423 | 0 | 15 | 47 | 44 | 243 | 31 |
| | The customer's skew | 32,768 | 1,223 | 0 | 18 | 68 | 43 | 222 | 27 |
| | The hot merchant | 32,768 | 1,012 | 0 | 20 | 107 | 41 | 276 | 37 |
| | Ten times the customer's, three runs | | 1,260 | 0 | 20 to 22 | 107, 86, 74 | 65, 60, 52 | 224 to 317 | 9 to 17 |
| | Fifteen times, which is 1,890 | | 1,078 | **42% of reads, 53% of writes** | 317 | 1,729 | 204 | 1,925 | 12 |
| 100 | Even | 98,304 | 1,691 | 0 | 46 | 124 | 118 | 424 | 25 |
| | Even, two runs | 196,608 | 2,218 and 2,158 | 0, and 2 writes | 65, 66 | 272, 293 | 206, 210 | 733, 725 | 23, 25 |
| | The customer's skew | 49,152 | 1,176 | 0 | 32 | 138 | 74 | 289 | 22 |
| | The same, two runs | 196,608 | 717 and 767 | **12% and 10% of reads** | 21, 23 | 498, 807 | 1,466, 987 | 481, 709 | 22, 22 |
| | The hot merchant | 24,576 | 574 | 0 | 19 | 187 | 83 | 395 | 23 |
| | The same, two runs | 196,608 | 194 and 262 | **35% and 24% of reads** | 2.5, 4.8 | 1,614, 1,647 | 537, 537 | 1,352, 1,516 | 20, 27 |

- **The nodes' machines limit even traffic, and packets take much of their time.** On 20 nodes the workers waited for a core longer than they ran. The tunnel took a third of the CPU that it and Pawl used there,
  and half on 100 nodes. A deeper load on the 100 served 10% more for 6 s, but began to fail writes.
- **A hot merchant is limited by its five replicas,** however large the cluster. On 100 nodes they answered 55,000 to 72,000 peeks a second, on machines that were all but full.
  On 20, its rotation made the replicas send 64 follow-ups for every 100 direct reads, where even traffic needs almost none.
- **Past the limit, less is served than at it.** [Hedges and relayed reads multiplied the work](separate-machines.md#overload-made-reads-collapse-at-cb9c287). The overload did not outlast its cause: ten times the load, begun seconds after fifteen times, failed nothing.

## Repeating this

Set up the nodes by the [deployment guide](../docs/deployment.md), and copy the plan's `clients` folder into a folder `cluster` on each load machine. Preload from one.
Then run the other two commands side by side on load machine `M` of 32, with an agreed Unix time `T`. The last one gives the bare round trip.

```sh
pawl bench --dir cluster --preload --duration 0
pawl bench --dir cluster --machine $M --start-at $T --duration 60 --save $M.rec \
  --workload testing/workloads/customer-fetches.toml --rate 3937.5 --instances 1
pawl bench --dir cluster --machine 63 --start-at $T --duration 60 --save $M.ping --rate 0 --pings 50 --connections 40
```

Gather the recordings on one machine, and give an allowance that covers your clocks:

```sh
pawl bench --merge *.rec --clock-skew-us 3500 --each-second --history first.history
pawl bench --merge *.ping
```

For stock clients, put `--connections 1250` in place of `--instances 1`, and add `--proxies 127.0.0.1:6379` to go [through a proxy](../testing/benchmarks/README.md#the-three-ways).
For a peak, use `--instances 2 --threads 2 --closed-loop --pipeline 512` with `even.toml`, `customer.toml` or `hot-rotation.toml`. Freeze a node with `kill -STOP`, and silence it or cut it off
with a firewall rule that drops packets. After a fault or an overload, [check all the runs as one](../testing/benchmarks/README.md#after-an-overload).
