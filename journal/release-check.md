# The recorded check of release 0.4.0

Independent testing recorded 4.0 million requests to real nodes of commit `6ea23afd`, while they failed and the operator worked. **It found no lost write and no wrong answer, and no node crashed.**
It found [four lesser faults](#what-it-found), and says nothing about speed.

## The promises

[The list](../testing/audit/promises.md) marks each promise that this check tests. Besides linearizability and the meaning of each error, they are:

- one winner for each version, atomic conditions, and hashes whose fields change together;
- watches that never go back, miss nothing, and are empty only if nothing differs;
- no stale answer from a clone, with leases or `--clone-safe`;
- no deleted or erased value that returns, and no live one that is forgotten;
- nothing lost in a move, a stop, a reset, a salvage from two intact disks, or a rotation of keys;
- a restore that gives exactly the backup, and a revoked password that gets nothing.

## The method

Each node had a network namespace, and cuts were packet filters. A clone had the address of its original, and routing decided who reached which. Distance was added to each packet by a TUN device.
Two client machines each ran the `redis` crate straight to the nodes with TLS, the same crate through a proxy, and the library. One of them stayed with a cloned node's old copy.
Everything shared four cores, often with two other runs. The harness is not in this repository.

The registers were plain, versioned, conditional, hashes and versioned hashes. Three steady writes in five went to 30 keys, and the rest anywhere. Each value was unique, of up to 4 KB, and checked byte for byte.
The checker searches for a linearization of each register. It shares no code with `pawl check`.

| In the record | Counts as |
|---|---|
| `UNCERTAIN`, or no reply | A write that takes effect once or never, and not after a later reset |
| Any other error | No write. `STALE` is also a read of the version |
| A watch's value | A read during the command. For the library's stream, a read since its last value |
| An empty watch | A read of the old values after the timeout. For a silent stream, one in the last 2 s, or longer at a distance |
| A reset or an erasure | A write during the command, which is uncertain if the command was killed |
| An export | A read of every register, touched or not. Each run ends with one |
| A restore | The end of one history, and the start of another from the backup |

**Controls.** A clone under `--trust-single-copies` gave 78 wrong registers, and a salvage of five old disks gave 352.
The records that passed were also spoilt, one answer at a time, with stale reads and watches, phantoms, refused writes that are read, deleted values that return, and second winners. The checker caught all 896.

## The runs on `6ea23afd`

| Cluster | Registers | Aimed at | Requests |
|---|---|---|---|
| Nine nodes with leases | 10 million | Recoveries that skip the log and are killed part-way, clones, an erasure, a salvage, a rotation and a stop | 669,149 |
| The same | 10 million | A move under faults, an erasure and a restore | 244,514 |
| The same | 30,000 | Each fault and command once | 199,368 |
| The same | 20,000 | Salvages during recoveries, and mistaken ones that are mended | 251,382 |
| The same, 600 ms apart | 3,000 | Faults, resets and a salvage | 5,704 |
| Seven with leases | 30,000 | Clones, and a member that is away while tombstones are collected | 275,836 |
| Nine, clone-safe | 30,000 | Faults and commands at random | 348,282 |
| Five, clone-safe | 20,000 | The same, with `readmit` | 384,533 |
| Five, single copies | 60,000 | Restores and salvages after tombstones were collected | 377,514 |
| The same | 100,000 | Bursts of writes, in which nodes changed their number of write loops 470 times | 724,528 |
| The same, with 4 KB values | 8,000 and 50,000 | Recoveries, stops and salvages | 487,144 |
| The same, 300 ms apart | 3,000 | Faults and commands | 15,688 |

| In all | |
|---|---|
| Requests | 1,387,724 to nodes, 1,252,595 through proxies and 1,343,323 through the library. Watches gave 376,843 more reads |
| Replies | 3,633,714 answers, 167,046 `STALE`, 169,647 refusals, 3,143 `UNCERTAIN` and 10,092 with no reply |
| Faults | 863 kills, of which 71 were aimed at a recovery and came before its end; 83 pauses, 46 cuts and 15 clones |
| False disks | 133 old, 139 empty, and 67 that lacked a file |
| Commands | 44 salvages, 23 stops, 9 restores, 27 resets, 21 erasures, 10 retirements, 18 steps of rotations, 8 revocations and 2 readmissions. 43 more were killed part-way |
| Revoked passwords | 272 requests, of which none was served |

[The phantom with 4 KB values](large-recoveries.md#other-shapes) did not appear. Each run here is one history, so an uncertain write that lands late is no phantom.

## What it found

- **A refilled node passes `/readyz` before its disk has the data.** An early run replaced the disks of three racks in turn within a second, waiting only for that probe. It then killed every node, rolled one rack back, and salvaged, which lost two acknowledged writes.
  The salvage listed two of the disks as having 0 registers, so only one rack was intact, which is past the bound. `/readyz/disk` is the documented probe, and the runs above wait for it.
- **Far apart, a revocation may not end while writers race.** At 300 ms and with no fault, `pawl user remove` exited with 3 eleven times, and then succeeded. In two such runs, with racing writers, many writes were `UNCERTAIN`: 294 of 5,602 in the second.
  With three times as long to drain, five of seven tries still failed, so that change was not kept. We suspect that members outbid each other to finish an abandoned write, since their pause is at most 100 ms. These runs were of `66b76b02` and a build soon after.
- **At 600 ms, watches through the proxy and the library got only errors.** Those at a node worked. A reset took 15 to 28 s, and 90 s once under faults.
- **The operator's commands on 10 million registers missed the 10 s,** on these few cores. A resume took 15 to 48 s, and a salvage 77 or 134 s.
  On `66b76b02`, a salvage with one rack's disks from before the last salvage took 12 minutes, and opened one shard at a time. Where no command was needed, shards served within 7 s.

Two other early failures were the harness's. One spoilt all five disks of a shard in a cluster of seven. The other restarted a member of a clone-safe shard while a replaced process was still to begin again, which needs `readmit`.

## The review

We read the changes from `66b76b02` to `6ea23afd` in the product, its tests, the simulator and the mutations, and saw no flaw in safety. No test was loosened.
Afterwards the enclave's boundary test came to allow `Abandoned`. That is a part of the fence's message, and has no logic.

## What is not covered

- A real loss of power. A killed process loses nothing that the kernel has.
- Wrong clocks, full or failing disks, and memory quotas.
- The customer's rates and number of clients. The load was a few thousand requests a second.
- Cluster clients, RESP3, and the order of a pipeline's commands.
- Two operators, `--other-history=keep`, `import --restore`, your own authority, and upgrades.
- Narrow races, since faults fell at random.
