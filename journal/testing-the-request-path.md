# Testing the reworked request path

Independent testing read the changes to [the table and the batches](write-batches.md), [the loops](busy-loops.md), [the overload rule](one-limit.md), the library and disk format 7. It then recorded clients on real nodes under faults. **It found no lost write and no stale read.**

## What was read

| Suspicion | Finding |
|---|---|
| A write under way outlives its register, or is left behind when a part of the table is shared | Neither happens. The table's model checked neither directly, and now checks both. It passed 1,920 series of steps |
| The two ends of a link disagree about the last message, now that batches depend on it | A frame is dropped only before it is packed. A batch is dropped only with its link, and reads and writes share no kind of message |
| A settle passes its store, or a drain's mark passes either | They wait in one queue |
| A damaged batch makes a node panic | No panic in 30,000 streams with up to six bytes changed. The fuzzer was not run |
| A write that guessed its epoch is stored, and is then sent again after a reset | A node answers with the epoch only if it has stored nothing, and the client goes on only if every copy has ended so |

## What was recorded

The load had plain, versioned, conditional and hash writes, deletes, pipelines, scans and watches, from stock clients, the library and proxies. Its checker shares no code with Pawl. It caught all 17 kinds of wrong answer that were planted in the first record.

Each node had its own network namespace. All shared three busy cores, so the times mean little. They were development builds of `864c1ba8` for the first two rows, of `d4f5b1eb` for the last, and of `3d193372` for the rest.

| Nodes | Faults | Requests |
|---|---|---|
| 9 | Racks killed and rolled back, clones, cuts, pauses, resets | 122,327 |
| 9, with delayed packets | Power cuts and salvages, moves, erasures, stops, revocations, bad disks | 82,857 |
| 5 | Resets and erasures among cuts, killed proxies, rollbacks | 130,745 |
| 9, with delayed packets | Clones, pauses, a silent rack, salvages in a row, revocations | 102,906 |
| 5 | Resets among power cuts and cuts, erasures, stops | 144,709 |
| 9, with two workers each | Moves, rolling restarts, clones, rollbacks | 118,597 |
| 24, in two cells | Half of the nodes cut off, clones, rollbacks, resets | 60,031 |
| 9, with delayed packets | Moves, and rollbacks with wrong clocks | 84,632 |
| 9, with delayed packets | Rollbacks, clones, power cuts and salvages | 71,548 |

The first four and the last two also had bursts of 1,500 writes, so that batches would wait. Only a busy client guesses an epoch, so the fifth and the seventh had a library that was changed to guess whenever it could. It made 11,520 guesses, and put 258 right. One more run ended early, because its script did not recognise the advice to salvage.

Seven scenarios of [the independent check](independent-check.md) were run too. Six passed.

## What it found

- **The seventh, `held-write`, could not begin,** and could not at `e697db4e` either. Its trap held the copy that only asks for the epoch, so the write was rightly refused. The trap now lets that copy through, and the scenario passes. CI does not run it.
- **A reset that is cut short and run again can keep the first try's time** in `PAWL.INFO`. The checker flagged that once. The ledger is saved only if it differs, and records are compared without their time. A different value or version does differ, so this was left.
- **One move failed 69 of 4,444 writes and 165 of 5,101 reads,** while reads took a second. We think that the cores were full: reads took 50 to 100 ms before it, and 18 later moves failed nothing, 12 of them under the same load.
- **One plain write of a contested key was refused** after 175 ms with no fault, a second after the load began. It took no effect, and we did not find the cause.
- **Some watches' empty replies were late,** in that move and at proxies during resets. [The known case](bug-empty-watch-reply-is-late.md) is of a frozen node.

## What was not tried

The cores were too few to make a worker poll for certain, and the clients too few for a node to refuse a crowd's reads. Those rules were only read. No run had more than about 30,000 registers, or an upgrade from disk format 6.

## The contested write's `TRYAGAIN`

Independent testing of the release traced it: 66 of 51,000 writes of one key failed in a new cluster's first 15 s. A healthy node probes only its neighbour, so one probe that had waited 0.9 s for a dial stood as another peer's distance. The forwarder then saw no time for five round trips, and declined each offer.

Capping the distance in that one guard would have left the page window and the pace of writes misled. So a slow first echo now gets a second probe. The test is `one_slow_echo_is_not_taken_for_a_distance`.
