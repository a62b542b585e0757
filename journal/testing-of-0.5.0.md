# Independent testing of 0.5.0, and of the first fixes

Testing had the code, the promises and the known bugs, and used real processes. Three parts ran on `c68e8da6`. Each group of fixes then had a test of its own.

## The release

| Part | What ran | What it found |
|---|---|---|
| The core | 2 million requests on hot keys and 10 million against an exact model, under loss, cuts, pauses, rollbacks, wrong clocks, clones and moves. Storms on 6 and 21 nodes | No wrong answer and no lost write |
| Clients | Seven recorded storms of 2.9 million requests. go-redis, Jedis and the examples under faults. 293,000 random commands beside Valkey 9 | [Shifted replies after a transaction](bug-refused-multi-shifts-replies.md), a client's timeout that was too short for a distant plan, Jedis's resent writes, and [a spoilt field in an example](bug-java-example-spoils-fields.md) |
| The operator's tools | 60 random chains of about 1,000 procedures, on 5 to 21 nodes | [A redo that passed over a disk](bug-redo-ignores-disk-of-unlisted-epoch.md), [a colleague's epoch](bug-keeper-ignores-colleagues-epoch.md) and [a rebuilt folder](bug-rebuilt-folder-trusts-damage.md) |

The record of the storms was checked against the list of promises.

- **Broken, by known bugs or those above:** B1, B2, C2, C3, C5, C6, C7, C9, C12, H6, K5, L4, L11, O13, W4 and A6, and D1 under faults. In three keys, a stock client's write landed after its close. Two were held in the network, and one of those was a `DEL`. The third was at a node whose clock ran at a tenth of its rate. That cause was inferred, and not repeated.
- **Undecided:** one key, which the checker's search could not finish.
- **Not checked:** B6, B7, B9, B10, C13, C14, R5, R7 to R14, O1, O2, O5 to O11, O14 to O18, O20 to O22, M2, M3, M5, M6, S2, S3, S5, S6, L5, L10, L13, L15, W7, K4, K6, K8 to K11, K14, K15, Q1, Q2, Q5, Q6, A1 to A5, A7, and P1 to P8. One storm's redo asked for `--since`, which the storm does not give.
- **The rest held,** as far as these runs show.

## The fixes

**Racks, notes and receipts.** Six bugs were found, of which two lost a write in a salvage. One of those two was new: a restarted keeper saved no notes if the nodes' clocks were slow. All six are mended ([racks](bug-replacement-weakens-cluster.md), [notes](bug-salvage-ignores-what-it-knows.md), [receipts](bug-receipt-does-not-guard.md)). The changed tests were judged as strict as before, but for one assertion in `scripted/notes`, which a new test makes up for.

**Late writes and withheld records.** About 15,000 writes whose clients closed, reset or half-closed were checked, and none was wrong. The release fails 205 of 713 such cases. So were 48,000 operations with rival versions, and five storms, with old and new proxies and nodes mixed. Three regressions were found. A proxy with a fast clock let a held handshake undo a reset. The smaller admission of writes refused a load that 0.5.0 carried, with slow disks and after a stall between distant nodes. One cluster for each client, ioredis's map, `MULTI` and dropped calls were only read.

**Kept disks.** Eleven bugs were found. In seven, a redo exited with 0 and a retired version was served. One was a false `WEAKENED`. 24 random chains on real processes held.

**Manifests and memory.** Nothing was found against the rule for manifests and lists, and no write was lost in two floods of 215,000 writes with rollbacks. Four bugs were found in the bounds on memory, of which two were regressions.

The changed tests of these three groups were read too. Those that had become weaker were the admission's numbers, the simulator's excuse for `Overloaded`, the patience of `pawl bench --preload`, and the length of one flood. The flood has its length again, and the excuse is narrower. The other two stand. Three scripts of restores, which now drop the connections to a frozen node, had no second reader.

Each of these finds has been mended, but for the smallest containers and those that [the known issues](../docs/known-issues.md) list. Those later mends have had no independent test.
