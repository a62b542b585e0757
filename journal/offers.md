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
| Reserve the rank at a write quorum, and let the sender accept it | Chosen. [The protocol](../docs/protocol.md#late-writes) has the rule |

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
A `DEL` now costs what a conditional write does. A write that changes nothing usually stores a record, since a replica keeps only the highest of the reservations that it has forgotten.

## Wrong guesses

- A register's next round used to begin after 25 ms. It then outbid an offer that was still on its way, so a distant client could never write a hot key. It now waits up to 0.4 s for a change's offer.
- We expected half the simulated crowd's writes to keep their four round trips, and nearly all the rest to take five. Only a third are versioned, and we had forgotten the limit in quiet shards.

## A node's fast clock

A node's clock still seeds its proposals, so a fast one puts its shards' counters ahead. That was always so for conditional writes, and is now so for `DEL` and relayed `SET`s. A test that one wild `DEL` does not spread was therefore dropped.
Neither the rule above nor a tombstone's age reads a counter as a time. `an_acceptance_that_was_held_up_replaces_no_later_write` and `tombstones_go_though_a_wrong_clock_has_put_every_counter_ahead` run with a node that is 35 years fast. The next epoch begins afresh.

## What is left

A blind `SET` records no parent. If one lands above a change's attempt that was outbid or whose node failed, nobody can tell whether the attempt took effect, and the change is `UNCERTAIN`. That is a true answer, and it needs a rival.
