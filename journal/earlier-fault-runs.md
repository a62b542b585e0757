# Earlier runs of the fault tests

These are the full-size and long runs of earlier commits. [Fault tests](../docs/fault-tests.md) describes the scenarios, and has the current results.

## Racks and notaries

These are all the runs of `b53f655`, on one 32-core virtual machine that held the 20 nodes, the load and one disk for them all.
**Every one passed, with no wrong answer.** Each checked 6.6 to 26 million operations, and the 20 cuts 78 million.

| Scenario | Every shard served after | Also |
|---|---|---|
| `declared-rack`, 20 cuts | 0.55 to 1.14 s | No read or write was refused. In each cut 3,200 to 6,200 requests had been sent to the lost nodes. The slowest read took 0.8 s |
| `zone-outage` | 0.57 s | None was refused, and 3,731 had been sent to the lost nodes |
| `undeclared-rack` | 3.57 s | 99.78% of reads were served with the power off, and the other 140 shards refused nothing |
| `rack-event`, without notaries | 2.06 s | 99.89%, and the same |
| `write-in-outage` | 1.15, 0.64 and 2.21 s | |
| `all-five-honest` | 2.84 s | No register was lost. Reads stopped finishing old records after 2.7 s |
| `all-five-three-old` | 3.40 s | The same, after 3.1 s |
| `all-five-loop` | 1.83 s | The same, after 2.2 s |
| `all-five-old` | 3.14 s | 3,971 registers were listed as lost. One true disk mended all that were left |
| `all-five-empty` | 3.74 s | 595,913 were listed. The same |
| `all-five-and-notaries` | 0.63 s after the salvage | 12 shards halted, and served none of 100,000 requests |

- **Three of the five `all-five` runs that heal by themselves missed the aim of 3 s,** though none came near the limit of 10.
- **The machine is full before any fault.** Read p99 through a cut and its recovery was 100 to 340 ms.
  [Separate machines](separate-machines.md#one-of-three-zones-loses-power) are the place to judge latency.
- **On a machine that is short of CPU, they fail.** Earlier commits were tried while other work kept the load average between 35 and 210.
  There `declared-rack` passed once in three runs, since requests found no connection to the returning nodes. `all-five-honest` failed all
  three, and took 12 to 38 s to read every register.

## Moves and the upgrade

**None has yet had a fair run at the customer's rate.** These had 200 shards and 14 cores, six of which had other work, so the rate was lowered.
Unless a commit is named, they were made before the node was changed for speed. **No run gave a wrong answer.**

| Scenario | Registers | Requests/s | Verdict | Also |
|---|---|---|---|---|
| `grow-and-shrink` | 2,000,001 | 126,000 | **failed** | The cores could not carry the load even before the move, and 23% of requests were never sent |
| | 2,000,001 | 21,000 | **failed** on latency, twice | No request failed. The first run found [a real fault](adopting-manifests.md#at-full-size-every-step-stalled-the-cluster). In the second, growing copied 4.3 GiB in 87 s, and shrinking 3.5 GiB in 110 s |
| at `8cdc022` | 450,000 | 21,000 | **failed** on latency | No request failed. Other work took up to eight of the cores in mid-run |
| with 100 instances | 450,000 | 21,000 | **failed** on latency | No request failed |
| with 8 proxies | 450,000 | 21,000 | **failed** on latency | No request failed |
| `move-interrupted` | 2,000,001 | 21,000 | passed | Killed 59 times |
| `move-in-outage` | 2,000,001 | 21,000 | passed | Every shard served 0.4 to 0.9 s after each restart. 2,203 requests lost their connections |
| `move-replayed` | 2,000,001 | 21,000 | **failed** | Only the check that disks have stopped growing, since the scenario puts back those of 8 retired nodes. It now counts only the nodes that are not retired |
| | 2,000,001 | 8,400 | passed | The revived nodes answered none of 1,376 requests. The `resume` at its start took 7.7 s |
| `upgrade` | 2,000,001 | 8,400 | passed | Nothing was refused. 388 requests lost their connections |

In most seconds of a move, read p99 was above 2 times the healthy figure, or about half of them through the library. Those runs were short of CPU, so they
neither meet that target nor show that it cannot be met.

## Results at full size, without notaries

One 32-core virtual machine held the 20 nodes, the load and one disk for them all. Every run of a scenario from `5448185` to `1f44aee` is here.
The write quorum is 4 unless stated. **No run gave a wrong answer.** Two failed on other grounds, and
[did not fail again](harness-findings.md#two-failures-that-did-not-come-back-cause-unproven); a likely cause is mended in `99b1ee5`.

| Scenario | Commit | Verdict | Serving after | Also |
|---|---|---|---|---|
| `rack-event` | `9486c95` | passed | 1.48 s | 99.81% of reads served with the power off |
| | `99b1ee5` | passed | 1.23 s | 99.94% |
| `rack-event-empty` | `5448185` | passed 3 of 3 | 8.10, 3.60, 9.11 s | 99.68%, 99.84%, 99.92% |
| | `9486c95` | passed | 3.58 s | 99.91% |
| | `d7c918f` | passed 2 of 2 | 3.83, 3.98 s | 99.90%, 99.89% |
| `stale-majority` | `9486c95` | passed | 0.16 s | 0 of 4,804 requests served while the fresh replica was paused |
| with write quorum 3 | `9486c95` | passed | 0.20 s | 0 of 4,496 |
| `restart-loop` | `9486c95` | **failed** | 1.11 s | One of 1,362,087 requests to the spared shards was `UNCERTAIN` |
| | `9486c95` or `d7c918f`, with more logging | passed 13 of 13 | | |
| | `99b1ee5` | passed | 0.91 s | The 140 spared shards failed nothing |
| `restart-storm` | `9486c95` | passed | 0.31 s | 2 shards halted, with reasons in status, logs and errors; 138 others failed nothing |
| `total-rollback` | `9486c95` | **failed** | | Linearizable, and the halted shards served nothing. The finding that failed was not kept |
| | `9486c95` or `d7c918f`, with more logging | passed 5 of 5 | | |
| | `99b1ee5` | passed | 0.23 s | The 122 spared shards failed nothing |
| `planned-stop` | `9486c95` | passed | 3.07 s | Over a slowed link |
| `dropped-reply` | `9486c95` | passed | 1.66 s | The stopped disks served nothing |
| `power-cut` | `9486c95` | passed | 0.70 s | All 200 shards halted, and were salvaged without loss |
| `power-cut-rollback` | `9486c95` | passed | 0.76 s | The same, with 3 of 5 disks rolled back in 60 shards |
| `salvage-interrupted` | `9486c95` | passed | 0.54 s | Killed three times, then run to its end |
| `replace-machines` | `9486c95` | passed | | Nothing refused; 1,246 requests lost their connection |
| `rolling-restart` | `9486c95` | passed | 0.11 s | Nothing refused; 9,195 requests lost their connection |
| `random`, 30 s | `9486c95` | passed | | |

A run checks 5 to 9 million operations. [The journal](harness-findings.md) has the failures of earlier commits.

### The rack event

Four of the 20 nodes lose power. They hold three replicas of 60 shards and one of 20 more. In no run above did the other 140 shards
refuse anything, though some hundreds of their requests, and once 1,453, were lost with their connections to the dead nodes.

Read p99 in milliseconds, with old disks at `99b1ee5`. The power went at 9.1 s and came back at 20.5 s.

| Second | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | **20** | 21 | 22 | 23 | 24 | 25 | 26 | 27 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 60 hit shards | 7.1 | 6.3 | 7.1 | 6.9 | 10 | 6.6 | 7.9 | 5.6 | 6.5 | 6.9 | 24 | 49 | 14 | 6.1 | 4.4 | 13 | 15 | 18 |
| 140 others | 6.6 | 6.1 | 8.4 | 69 | 9.0 | 6.2 | 7.3 | 5.1 | 5.7 | 6.3 | 23 | 49 | 14 | 6.2 | 4.6 | 12 | 15 | 19 |

With empty disks and 4 KB registers at `9486c95`, the power went at 7.8 s and came back at 20.0 s.

| Second | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | **20** | 21 | 22 | 23 | 24 | 25 | 26 | 27 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 60 hit shards | 24 | 40 | 25 | 33 | 31 | 29 | 29 | 25 | 9.2 | 10 | 262 | 112 | 87 | 86 | 14 | 127 | 31 | 11 |
| 140 others | 23 | 42 | 23 | 31 | 29 | 27 | 28 | 23 | 8.3 | 9.1 | 256 | 112 | 87 | 86 | 110 | 16 | 20 | 12 |

The machine is nearly full before any fault, so these are noisy: in the other run with old disks, p99 was 60 to 350 ms throughout.
On [separate machines](separate-machines.md#the-rack-event-with-every-register-at-4-kb), recovery about doubled it at most.

What falls short:

- **The 99% is likely, not certain.** A register is unreadable until the rack is back if its write's coordinator was lost while
  confirming it. This layout happens to spare the three hottest merchants. With the two hottest under the rack,
  [2 cuts of 16](caught-writes.md#the-figures) lost over 1% of reads, and 2.6% at worst.
  So the small rack tests in `./test` can fail for this reason, and [one did](caught-writes.md#the-small-test-can-meet-it-too), once in 121 plays.

- **The ten seconds need a disk that can take the data.** Four empty nodes must write 5 GB before every shard is back. The shared disk
  has slow spells at a quarter of its speed, and in [12 further fills](empty-disks.md#what-did-not-help) three took 10.0 to 12.8 s.
- **The cluster needs its cores.** On a machine starved by other work, earlier commits took up to 59 s to heal.

## Overload

One node of one core was offered ten times what it can serve, for 10 s: 0.6 million requests a second, or 2 million when measured
against deep pipelines. In three runs of each, every request was either served or refused with `TRYAGAIN`, and none failed in the
seconds straight after. [The journal](hardening.md#the-node-was-swamping-itself) has the figures, and
`tools/cli/tests/processes/overload.rs` covers slow clients, floods and the memory quota.

## Long runs

`random` injects faults in bouts, and demands healing after each. About one bout in six goes past
the bound and is salvaged. Runs of five minutes or more must also show that memory and disk have
stopped growing. These were on ten nodes, all but the last before deciders were added, and none found a wrong answer:

| Run | Bouts | Operations checked | Slowest healing | Memory, middle and last third | Disk, the same |
|---|---|---|---|---|---|
| 30 minutes, write quorum 4 | 435 | 4.0 million | 8.1 s | 834 MB, 820 MB | 47 MB, 49 MB |
| 30 minutes at `28bd787`, with 60,000 registers and 11,000 requests a second | 324 healings | 19.1 million | 4.4 s | 1,481 MB, 1,447 MB | 416 MB, 416 MB |
| 10 minutes, write quorum 3 | 154 | 1.4 million | 0.4 s | 844 MB, 844 MB | 49 MB, 49 MB |
| 5.5 minutes at `99b1ee5` | 81 healings | 0.8 million | 0.35 s | 875 MB, 851 MB | 50 MB, 47 MB |

The first run had 1,311 restarts, of one node or several, and 70 salvages. With so many restarts,
it would miss a slow leak of memory.
