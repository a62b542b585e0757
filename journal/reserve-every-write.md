# Every plain write reserves its proposal

**The problem.** [Offers](offers.md) protected the library's writes, and a stock client's conditional `SET`. Its other writes left no trace until they were stored. So one that was given up could [outrank a later one](bug-fast-clock-ranks-closed-set.md), or [outlive a later one that stored nothing](bug-hset-outlives-hdel.md).

| Option | Why not |
|---|---|
| Have a write that changes nothing always store a record | It leaves the fast clock, and [fills the quota](bug-idle-writes-fill-the-quota.md) with no fault |
| Make every `SET` a change | A read quorum's promise need not meet the next query, and a hot key's `SET`s would duel |
| Never finish an abandoned record | It may have been read |
| Reserve, as the library does | Chosen. It deletes the path on which a write took its tag from the clock alone |

## Three leads

| Lead | What we found |
|---|---|
| The rule for writes that change nothing is skipped at a higher version | True. A write that was outbid and then met an unsettled version went on at that version, where no reservation counted. It now keeps what its first query found |
| It is skipped by a `DEL` at the quota | Not for that reason. Such a `DEL` stores a tombstone if it finds a reservation, and a test now shows that. It did miss a stock client's write, and one below a horizon |
| It is skipped after `WRONGTYPE` | True. That answer and a hash that is too large tell the client what the key held, so they now shut a late write out too. The checker demands it for `WRONGTYPE` |
| An empty string stands in for a value | [True](bug-read-forgets-version.md) |
| Two blind writes may take one counter with true clocks | A later write now outranks the whole reserved proposal, so the counters no longer decide |

## The cost

Reads and the library's writes cost what they did: `cargo test -p pawl-client-core --test cost` has the same counts.

| One `SET` from a stock client, on five replicas | Before | After |
|---|---|---|
| Round trips | 3 | 3 |
| Messages | 22 | 26 |
| Bytes | 2,267 | 2,830 |
| Allocations | 12 | 14 |
| Lookups | 7 | 9 |

A stock client's `SET` or `HSET` now queries a write quorum of replicas, and waits for the slowest of those. The first `SET` after 1.8 quiet seconds in a shard raises the limit, which takes two or three more round trips.
In 100 seeds of `pawl-sim races restart --quorums w4 --stall-ms 30 --deletes of-new-keys`, the median write went from 8.0 to 9.3 ms, and p99 from 33 to 39 ms. None failed.

## Wrong guesses

- The first build left 13 of 115,636 racing writes uncertain in those seeds. A `SET` that had been outbid waited for a write quorum of reservations, but replicas that a first version had reached no longer counted. It now pauses and asks again. The library's writes had the same fault.
- We had the query prefer replicas that were known to be ready. That changed which seeds of two other tests pass, for no measured gain, so it was dropped.

## Calling off one write of a round

A close is now noticed at once, so calling off is common. It used to fail every write that shared the round. The write now leaves the round, as one whose offer is declined does. It gets `UNCERTAIN` if a record that shows it has left the node, and otherwise `TRYAGAIN`.

## The simulator

The oracle let a stock client's `UNCERTAIN` write land at any time. It now holds that write to the library's rule, and so it does a write whose node loses power, unless the run has clones.

Seeds 8,000 to 9,999 are new, and mix with the families that hold writes and forget tombstones. The even ones split the network into two sides, often just as a store leaves. The odd ones have one key and many rival versions. 13 of those 2,000 seeds convicted the code of release 0.5.0 of a late write.

Rival versions alone found no read that [forgets a version](bug-read-forgets-version.md), since the reader's own reads answered it first. The host now loses those while it finishes a write, loses most settles, and lets every fourth version reach only one node.
With a withheld tombstone taken for an absent key, as in 0.5.0, one of 1,500 such seeds fails. That is seed 8,953, which CI runs. A change to the timing of writes may move it, and `testing/mutations/run withheld:` then says so.
