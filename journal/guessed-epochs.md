# Guessed epochs

**The problem.** [Without peeks](one-node-reads.md), a versioned write first asks for its epoch, and takes six round trips where it took four. It also waited 0.1 s for a coordinator that had died unnoticed, where it had waited 10 ms.

The first copy does more than find the epoch. It shows that the node is alive and the shard can be read, while the write can still be refused cleanly. Every shortcut gives some of that up.

| Option | Round trips | What it costs |
|---|---|---|
| Always name the last epoch seen | 4, or 7 if it has changed | A dead node leaves the write in doubt. It is then `UNCERTAIN` if it is behind, or the shard is down, or the epoch has changed |
| Ping, and then name it | 5 or 8 | The same, but only for a shard that is down |
| The node promises while the client confirms, as with peeks | 4 | A second kind of offer in the coordinator |
| **Name it only if the client is busy, and the node has replied within 5 ms** | 4 or 6 | Such a client has writes under way at any fault, so it adds a few to those in doubt |

We built the last, and only reasoned about the others. It saves four of 28 messages on five replicas, by `cargo test -p pawl-client-core --test cost`.
A quiet instance of the library has seldom seen a given shard's epoch, so the first two would gain it little. Its writes still take six round trips.

A guess that is wrong is replaced only if no copy can have been stored. Otherwise the write might have landed before a reset, and would undo it. The seeded runs have no busy client, so only a unit test and its mutation cover that rule.

## A coordinator that has died

A copy that only seeks the epoch now goes to a second node after 10 ms, if the client has no advice and has not heard from the first for 1.8 s.
We did not do that for every write. A stall of 10 ms is common on busy cores, and would split a hot key between two coordinators.
Nor for a plain write, whose second copy outbids the first, and whose abandoned offer holds up its key for 0.4 s.
