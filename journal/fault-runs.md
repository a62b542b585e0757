# Fault runs at full size

These are the scenarios of [`pawl chaos`](../docs/fault-tests.md), and their runs up to `000c7dd`.

## The rack event

In `rack-event`, four of the 20 nodes lose power and return rolled back. Nobody has declared that they share a rack, and there are no notaries. They hold three replicas of 60 shards, which can then only read.
The other 140 shards must refuse nothing. In `rack-event-empty`, every register is 4 KB and the disks return empty.

Every read must be served, with two excuses. It was sent to a node as that died, or such a node was [in the middle of a write](caught-writes.md) to the same merchant.
At the full size the excused reads must be under 1% of all. At the small size the merchants that are left unreadable [are counted](caught-writes.md#the-99-was-the-wrong-test-at-the-small-size) instead.

## Racks and notaries

Each of these scenarios has its own layout. The numbers are those of the full size.

| Scenario | What happens | What it must show, beside the promises |
|---|---|---|
| `declared-rack` | A declared rack of four nodes loses power and returns rolled back. It holds three replicas, and no notary, of the 60 shards with the hottest merchants | No read or write fails, in the outage or the recovery. The only excuse is a request whose connection to a lost node died under it. Through the library, a versioned write has that excuse only if a higher version overtook it |
| `zone-outage` | The same for one of three zones, with the placement left to `pawl plan --racks` | The same |
| `unreachable` | A replica of the hottest merchant, and then its whole zone, is frozen, goes silent to everyone, and is cut off from the other nodes only. It recovers after each. The load goes through the client library | No read fails. A versioned write may be uncertain only in a fault, and only if the history shows that a higher version overtook it. Failed plain writes, and read p99 in each period's worst second, are reported and not judged. The zone's links go through the harness's proxies, which add latency |
| `undeclared-rack` | `rack-event`, with notaries that `pawl plan` placed without knowing of the rack | The same as `rack-event` |
| `write-in-outage` | Writes are acknowledged while the rack is off, and the two replicas that took them roll back. They restart once while the rack is still off, and once as it returns | Those writes win |
| `all-five-honest` | Five nodes that hold every replica of 60 shards lose power | With no operator, and within 10 s of the last restart: every shard reads and writes, every register of those shards has been read, and reads have stopped finishing old records. None is lost, and the other 140 shards refuse nothing |
| `all-five-three-old` | The same, and the seed picks three to roll back | The same |
| `all-five-loop` | Restarts sweep through the five, five times, from 500 ms apart down to 10 ms | The same |
| `all-five-old` | The five return from old snapshots. Then come a stop, a resume, and the same snapshots again. No true disk ever returns | Both times, every register is read within 10 s, and none is lost. Deleted keys read as nil |
| `all-five-empty` | The same with empty disks, so that every value must come from the notaries | The same |
| `all-five-and-notaries` | The five restart with two notaries of one of their shards | Exactly the shards that have no read quorum left halt, and salvage loses nothing |

**No placement can protect every rack that nobody declared.** A write needs two notaries. With no rack named, `pawl plan` spaces them out along the
list of nodes, and where two must be close it prefers different thirds of the list. No shard then has two in the rack of `undeclared-rack`. A shard that has two in some other
undeclared rack refuses writes until that rack is back.
Declare the racks, or plan with `--notaries 0`.

The scenarios that restart every node or draw their own faults also take `--layout rack` or `--layout zones`: `random`, `planned-stop`,
`dropped-reply`, `rolling-restart`, `replace-machines`, `power-cut`, `power-cut-rollback` and `salvage-interrupted`.
Without it they use counted quorums and no notaries.

- **Through the library.** With `--instances`, the only request that a lost node excuses is a plain write that ends uncertain. The library does not say
  which node it chose, so such a write is excused if it was under way as nodes died, or fell due within 0.1 s of that.
- **No register may be lost.** In every scenario, one `LOST` breaks the first promise.
- **Finishing old records.** A healthy read of a busy register finishes a write now and then, so `pawl_reads_total{path="finishing"}` never
  stands still. The time reported is the start of the first whole second, ending after every register has been read, in which the
  share of such reads stays below 0.1% or below twice its value before the fault. The harness's own reads hasten it.
- The small size of the `all-five` scenarios has 12 nodes, so that the other shards fit outside the five.

## Moves

These begin on 10 nodes in three zones. At the full size they grow to 20 nodes and then retire the oldest 8; at the small size they grow to 14 and retire 4.

| Scenario | What happens | What it must show, beside the promises |
|---|---|---|
| `grow-and-shrink` | Nodes are added while the load runs, `rebalance` moves shards to them, and `retire` empties the oldest | No request fails, with no excuse. After each move every node answers reads. At the full size, read p99 in every second is within 2 times what it was over the 10 s before the first node was added. It reports how long the moves took |
| `move-interrupted` | The same, with half of the shards moving at once. The command is killed each time that it has issued a manifest, at once or within 0.1 s | No request fails. Every shard is read and written before the command runs again. It was killed at each stage |
| `move-in-outage` | Three moves. In each, a zone loses power at another stage, and returns rolled back | The command finishes by itself. Nothing is refused, though requests lose their connections to that zone |
| `move-replayed` | At each stage of a move a zone returns with old disks and manifests, and every node is sent all its old orders. Two nodes are retired while they are cut off, and keep their memory. Then the other retired nodes and a zone go back to before the first move, and meet those two | The revived cluster answers nothing, and nor do the retired nodes beside the true one |
| `random-moves` | This one keeps its 20 nodes, or 10, and replaces one after another. Meanwhile a zone or any two nodes restart on bad disks, and nodes are paused, cut off and slowed. The command is killed after each bout of faults. About one bout in six ends with a power cut of the whole cluster in mid-move, and a salvage | Every shard heals after each bout, and every move ends. A run that adds more than 20 nodes needs `--base-port` |

Each takes `--instances N` for the library, or `--proxies N`. No client is restarted. Peak throughput needs nodes that are short of CPU, so it has a script of its own,
[`testing/benchmarks/growth.py`](../testing/benchmarks/README.md#when-the-cluster-changes). In [small runs](testing-moves.md#peak-throughput-rose-for-the-library-and-not-for-stock-clients) from 5 nodes to 8,
the peak rose through the library, and not for stock clients.

### An upgrade

`testing/upgrade/run` builds this tree, and a patched copy whose frames have another format. It then runs `pawl chaos upgrade --upgrade-to` with the two.
Each node in turn is restarted as the newer build, and nothing may be refused. Half-way, a node of each build recovers onto an empty disk, and shards move to
new nodes. Afterwards the older build is started again and works, until `require-format`. Then it refuses to start. With its first manifest and disk it
is handed the new manifest, and exits. With those from just before `require-format` it starts, is turned away by its peers, and answers nothing. [The journal](testing-moves.md#a-second-peer-format) says why the second build is made in that way.

## Results at full size

[The release's runs](release-suites.md) came later. These are of commit `000c7dd`, with one run each, on 28 cores, and with their files in memory. Each checked 6.3 to 8.2 million operations, and found no wrong answer and no lost write.

| Scenario | Verdict | Serving after, s | Also |
|---|---|---|---|
| `rack-event` | Passed | 1.01 | 99.80% of reads were served with the power off. The rest had been sent to the dying nodes |
| `stale-majority` | Passed | 0.16, 0.05 | None of 3,760 requests was served while the fresh replica was paused |
| `restart-loop` | Passed | 0.86 | The 140 other shards failed nothing |
| `power-cut-rollback` | Passed | 0.90 | All 200 shards halted, and were salvaged without loss |

These are of commit `29e6f9a`, with one run each, on 26 cores of a machine that was also running the other tests. Their files were in memory. Each checked 6.6 to 8.6 million operations, and found no wrong answer and no lost write.

| Scenario | Verdict | Serving after, s | Also |
|---|---|---|---|
| `rack-event` | Passed | 1.33 | 99.80% of reads were served with the power off. The rest had been sent to the dying nodes |
| `undeclared-rack` | Passed | 1.65 | 99.81%, and the same |
| `zone-outage` | Passed | 0.24 | Nothing was refused |
| `stale-majority` | Passed | 0.05 | None of 3,705 requests was served while the fresh replica was paused |
| `restart-loop` | Passed | 0.72 | The 140 other shards failed nothing |
| `restart-storm` | Passed | 0.22 | 2 shards halted, and the 138 that were spared failed nothing |
| `all-five-empty` | **Failed** | 1.42, 2.56, 1.33 | No register was lost. The other shards refused 6,825 requests after the resume, for a cause that has [since been mended](bug-resume-refuses-waiting-connections.md) |
| The same, at commit `caefbbb` | Passed | 1.84 and 3.77, among others | It checked 9.1 million operations. No register was lost, and the 140 other shards failed nothing |

### Release 0.4.0

Commit `6ea23afd` had one run of each on 24 cores, with the nodes' files in memory. Each checked 5.7 to 8.1 million operations, and found no wrong answer and no lost write.

| Scenario | What happens | Serving again after | Also |
|---|---|---|---|
| `rack-event` | Three replicas of 60 shards lose power, and return rolled back | 2.65 s | 99.77% of reads were served meanwhile. The rest had been sent to the dying nodes |
| `stale-majority` | All but one of a write's replicas roll back, and that one is paused | 0.66 s | None of 3,821 requests was served during the pause |
| `restart-loop` | Replicas restart again and again while they recover | 2.68 s | The 140 other shards failed nothing |
| `power-cut-rollback` | The whole cluster loses power, and some disks roll back | 2.04 s | All 200 shards halted, and were salvaged without loss |

### Earlier runs

The store in every run below is that of commit `5f6b8d2`. One virtual machine with 32 cores held the 20 nodes, the load and one disk for them all. Each scenario was run once, and checked 5 to 50 million operations.
"Serving after" is the time from the last restart, or from the operator's command, until every shard had read and written. [The journal](earlier-fault-runs.md) has the runs of earlier commits.

| Scenario | Verdict | Serving after, s | Also |
|---|---|---|---|
| `rack-event` | Passed | 1.32 | 99.86% of reads were served with the power off. The rest had been sent to the dying nodes |
| `undeclared-rack` | Passed | 1.26 | 99.84%, and the same |
| `declared-rack`, five cuts | Passed | 0.16 to 0.45 | No read or write was refused. In each cut 4,400 to 5,400 requests had been sent to the dying nodes |
| `zone-outage` | Passed | 0.32 | None was refused, and 7,734 had been sent to the dying nodes |
| `unreachable` | Passed | 0.03 to 1.29 | No read or versioned write failed. 199 of 311,000 plain writes did |
| `write-in-outage` | Passed | 0.80, 0.19, 1.09 | |
| `all-five-honest` | Passed | 1.44 | No register was lost, and all had been read after 2.5 s |
| `all-five-three-old` | Passed | 1.53 | The same |
| `all-five-loop` | Passed | 0.76 | The same, after 2.1 s |
| `all-five-and-notaries` | Passed | 0.32 | 12 shards halted, and served none of 53,420 requests |
| `stale-majority` | Passed | 0.19 | None of 3,816 requests was served while the fresh replica was paused |
| The same, with a write quorum of 3 | Passed | 0.21 | None of 3,717 |
| `restart-loop` | Passed | 0.98 | The 140 other shards failed nothing |
| `restart-storm` | Passed | 0.30 | 2 shards halted, and the 138 that were spared failed nothing |
| `total-rollback` | Passed | 0.23 | 4 shards halted, on old disks, on empty ones and on their true ones |
| `planned-stop` | Passed | 2.87 | Over a slowed link |
| `dropped-reply` | **Failed** | 1.64 | The scenario [had itself erased the writes](harness-findings.md#a-lost-write-that-the-scenario-itself-had-erased) that it missed |
| The same, once the scenario was mended | Passed | 2.21 | The 11 shards that had resumed served nothing on the stopped disks |
| `power-cut` | Passed | 0.71 | All 200 shards halted, and were salvaged without loss |
| `power-cut-rollback` | Passed | 0.76 | The same, with three of five disks rolled back in 60 shards |
| `salvage-interrupted` | Passed | 0.56 | |
| `replace-machines` | Passed | 0.06 to 0.11 | Nothing was refused. 2,434 requests lost their connection |
| `rolling-restart` | Passed | 0.06 | Nothing was refused. 13,919 requests lost their connection |
| `random`, 30 s | Passed | 0.05 to 0.25 | |
| `move-interrupted` | Passed | | The command was killed 74 times, and no request failed |
| `move-in-outage` | Passed | 0.39, 0.66, 0.94 | Nothing was refused in three moves and three outages. 27,089 requests lost their connection |
| `move-replayed`, with its files in memory | Passed | 0.56 to 3.63 | The revived cluster and the retired nodes answered none of 1,376 requests that were sent straight to them |

These two have not been repeated since `a56d577`, which lacks the [limit on writes under way](too-many-writes.md). The upgrade and an hour of `random-moves` have yet to be run at the customer's rate.

| Scenario | Verdict | Also |
|---|---|---|
| `rack-event-empty`, ten plays | Passed, but **missed** the aim of 5 s in four | Every shard served after 4.9, 4.5, 4.3, 4.9, 4.6, 4.2, 5.5, 5.7, 7.3 and 6.9 s. 99.3 to 99.6% of reads were served with the power off |
| `grow-and-shrink` | **Failed** on latency | No request failed. Growing copied 4.3 GiB in 91 s, and shrinking 3.5 GiB in 110 s |
| The same, through 100 instances | **Failed** on latency | No request failed |

### What falls short

- **Reads are slower on 20 nodes than on 10, when they share one machine.** With stock clients, read p99 was 1.3 ms before `grow-and-shrink`, 3.3 while growing and 4.9 afterwards, with no move under way. The worst second was 39 ms.
  In a profile of the shrinking, copying took 2% of the machine and the status loop 1%. So we blame the number of threads that share the cores. [Separate machines](twenty-machines.md#growing-and-shrinking) are the place to judge a move's latency.
- **A recovery slows the other shards.** In `rack-event-empty` their read p99 was 15 to 34 ms in the worst second of each recovery, against 4.3 in the median second. We aimed for 5 times. Seven recoveries missed that, and the other three plays missed it while the power was off.
- **The ten seconds need a disk that can take the data.** Four empty nodes must write 5 GB before every shard is back, and here they share one disk with the other 16. In a profile of the last play, 43% of the CPU was idle and recovery took 11%.
  In [earlier fills](empty-disks.md#what-did-not-help), slow spells of the disk made it 10.0 to 12.8 s.
- **The 99% is likely, not certain.** A register is unreadable until the rack is back if its write's coordinator was lost while confirming it. That happened in one of the ten plays. This layout happens to spare the three hottest merchants.
  With the two hottest under the rack, [2 cuts of 16](caught-writes.md#the-figures) lost over 1% of reads, and 2.6% at worst.
- **The cluster needs its cores.** On a machine starved by other work, earlier commits took up to 59 s to heal.

## Other checks

| Check | Commit | Result |
|---|---|---|
| [The simulator](../docs/protocol.md#how-it-is-checked) | `5f6b8d2` | A million seeds passed |
| [Removing each rule of the protocol](../testing/mutations/rules) | `5f6b8d2` | The tests caught all 159 removals |
| [Small changes to the core, made by machine](mutation-testing.md) | `a5bde2e` | The tests caught 1,669 of 1,814. We read the rest, and judged that none can give a wrong answer |
| [Fuzzing](hardening.md) | `717e267` | 16 parsers took 50.8 million inputs, and none failed |
