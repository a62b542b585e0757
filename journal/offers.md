# Offers

**The problem.** A write that its client had given up on could [replace a later one](bug-held-change.md). The client stamped each write with a counter, which was also read as a time, a Paxos ballot and a tombstone's age. A recovery or any client could push it ahead, and it then measured nothing. The rule was also written four times: for blind writes, changes, guesses and forwarded writes.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Refuse a write that waited unread for a second | It may wait in the network, or in a node that paused after reading it |
| Refuse a stamp far above the node's clock | A restart puts counters ahead with every clock true |
| Give each write an expiry time | The host controls the clock, and can pause a node between the check and the store |
| Number each client's writes, and keep the last number in the record | It orders one client's writes, and not another's later one |
| Fix the rank under a Paxos promise | A read quorum's promise need not meet the next query, and plain `SET`s of a hot key would outbid each other |
| Reserve the rank at a write quorum, and let the sender accept it | Chosen. [The protocol](../docs/protocol/late-writes.md#writes-without-a-version) has the rule |

A reservation only tells later writes what to outrank, so blind writes still never duel. The offer also tells the sender its proposal and its reply beforehand. So any node can later find out what became of the write, and conditional writes now outlive their coordinator.

## The cost

These are counts for one plain `SET` through the library, on five replicas, from `cargo test -p pawl-core --lib cost`. Reads and versioned writes cost what they did.

| | Before | After |
|---|---|---|
| Round trips | 4 | 5 |
| Messages | 24 | 30 |
| Bytes | 2,431 | 3,236 |
| Allocations | 21 | 42 |

A reservation must be below a complete limit, as a promise must. So the first such write after 1.8 quiet seconds in a shard takes two more round trips. In the simulated crowd at a fifth of its load, 118 of 377 writes took four round trips, 136 took five, and the rest up to ten.
A `DEL` now costs what a conditional write does. A write that changes nothing at first [stored a record nearly every time](bug-idle-writes-fill-the-quota.md).

We also sent `pawl dev` 6,000 plain `SET`s a second, with `pawl bench --instances 8 --rate 6000 --merchants 100000 --duration 4` and a workload of only those. The nodes and the load shared four cores of a busy machine, so the times are rough.
In three alternate runs no write failed. The median was 3.9 to 6.7 ms before and 11.0 to 13.9 ms after, and p99 was 13 to 28 ms before and 28 to 50 ms after.

## Wrong guesses

- A register's next round used to begin after 25 ms. It then outbid an offer that was still on its way, so a distant client could never write a hot key. It now waits up to 0.4 s for a change's offer. We forgot [rivals at other nodes](bug-distant-proxy-starves.md).
- We expected half the simulated crowd's writes to keep their four round trips, and nearly all the rest to take five. Only a third are versioned, and we had forgotten the limit in quiet shards.

## A node's fast clock

A node's clock still seeds its proposals, so a fast one puts its shards' counters ahead. That was always so for conditional writes, and is now so for `DEL` and relayed `SET`s. A test that one wild `DEL` does not spread was therefore dropped.
Neither the rule above nor a tombstone's age reads a counter as a time. `an_acceptance_that_was_held_up_replaces_no_later_write` and `tombstones_go_though_a_wrong_clock_has_put_every_counter_ahead` run with a node that is 35 years fast. The next epoch begins afresh.

One use of the clock remained, until [every plain write came to reserve](reserve-every-write.md). A stock client's `SET` that its own node has called `UNCERTAIN` reserves nothing, so only the clock ranks a later one above it. While a shard's counters are ahead, as after any restart, either may win.

## How it is checked

The simulator's oracle checks each delete's count. It also lets a write that the library gave up take effect only before every write that began later and was acknowledged.
Seeds 6,000 to 7,999 hold calls, offers, queries and stores for up to 5.4 s. The 300 of them in CI convict builds with no offers, no reservations, no record for a write that changes nothing, or blind deletes (`testing/mutations/run offers:`). They also convicted one with no inquiries, until the timing of writes changed. The library's own test now catches that, and so do two scripted runs, in which the real library and the real forwarder write to real replicas.

At first 1,000 seeds failed to convict the build with no reservations. We had held one message at a time, and the client's inquiry buried it. The host now often holds the clients' calls as well. A replica that drops its forgotten reservations is still caught only by a scripted run.

Four scripted runs of tombstones went on passing but no longer tested their rules, because a delete now raises a limit and takes a promise. Only their mutations showed that.

## What is left

A blind `SET` records no parent. If one lands above a change's attempt that was outbid or whose node failed, nobody can tell whether the attempt took effect, and the change is `UNCERTAIN`. That is a true answer, and it needs a rival and [a fault](bug-set-hides-racing-del.md).
