# An independent reading of the code

A reader who had written none of it went through `core`, `node`, `disk`, `resp`, `operator`, `wire` and `trust`, beside the
protocol and the threat model, looking for a run that breaks a promise. The code read was that of 99081a3. The writes' own thread,
the crew of workers and the sparing confirm round came later, and had a shorter reading at d57c460, which found nothing.

No stale read or lost write was found within the stated bounds. Five other things were. Findings 1 to 4 each have a test
that was seen to fail before the mend.

## Findings

**1. A revoked password was served.** The host starts a node with an old list of users and keeps it from its peers. A
thief logs in and sends `GET` and `SET`, which wait for a quorum. The host opens the links. The node learns the new list
from the first hello, but it checked a login only as a command began. With real processes the thief read the value and the
write was acknowledged. The older test missed this because its links were open before its client had connected.

A read's login is now checked again before the reply. For a write that would be too late, so a new list withdraws every
write that has stored nothing, and the node looks for a new list before each frame. An innocent write caught in its first
round gets `TRYAGAIN`. We took that over carrying each client's login into the coordinator.

A link with 16 MB unsent also dropped frames of every kind, the list among them, and nothing sent it again. Lists are now
never dropped. That was found by reading and has no test.

**2. Compaction took a recovery for garbage.** It measured live data by the table loaded from disk, and a rebuild fills
another. After a start on an empty disk it rewrote what had just arrived, and could warn that records were on disk twice.
Recovering 75,000 registers of 4 KB in 20 shards wrote 316 to 367 MiB before the mend and 301 to 308 MiB after, in three
runs each. The time did not measurably change.

**3. An interrupted gather never rested.** If a source restarted, each member asked it again as fast as it refused, for as
long as the shard stayed fenced. Sixteen such shards would hold all of a node's turns for recovery, which we read from the
pacer and did not run. A refused member now waits for the next order.

**4. Every salvage after the first came close to the ten seconds, and once passed them.** It lifts each versioned record.
The first member to finish offered its lifted records, so the others fetched what they were about to make themselves. A
member now goes on offering the union as gathered, and lifts a copy.

| `pawl salvage --yes`, 666,667 versioned registers of 64 B | Runs | Seconds |
|---|---|---|
| The first, which lifts nothing | 6 | 0.9 to 2.1 |
| A later one, before | 7 | 4.9 to 10.9 |
| A later one, after | 7 | 2.5 to 5.3 |

That is five nodes and 200 shards on eight cores of a heavily loaded machine. The load fell as the runs went on, so
compare neighbours: 8.5 and 7.6 s against 3.3 and 4.7 s, then 4.9 and 5.3 s against 2.5 and 3.8 s. The cost still grows
with the versioned data, so the ten seconds will not hold at every size. The simulator passed 200,000 seeds after this mend.

**5. An abandoned salvage past the static bound can spoil one within it.** This was [mended later](epochs.md#an-abandoned-lift-is-undone).

1. Versions 2 and 3 are acknowledged in epoch 1. A stop and a resume open epoch 2.
2. All five return with disks that hold only version 2. A salvage lifts it into epoch 2, and is given up before its vouch.
3. Four get their true disks back. A second salvage prefers the fifth's version 2, for its epoch. Version 3 is lost.

A scripted run confirmed it. A host gains nothing, since it could have let the first salvage finish. It is a trap for an
operator who notices a mistake, so the protocol and the runbook now warn of it. A mend would need a lifted record to keep
its first epoch as well.

Three small faults were mended too: commands panicked on a closed pipe, the rack warning asked for racks that were there
already, and nothing said that a client which never reads its pipeline is dropped.

## Runs that were tried on paper, and hold

| Attempt | What stops it |
|---|---|
| A read uses a round that began before it arrived | No round is shared. Only packets are |
| A hedged or late reply counts twice, or for the next task in its slot | Quorums are sets of nodes, and a round's id is never drawn again |
| A reply or an outcome reaches whoever has the slot next | A route has the link's serial. A client keeps its slot until its last outcome |
| Two pipelined reads of one key go backwards | The second waits for the first |
| A client moves to another worker, and an outcome follows it late | It moves only when it has no request under way |
| A write passes its login check, then waits for the scribe past a revocation | It carries the serial of the list that allowed it |
| The coordinator's own replica confirms last | The round's members are still fixed after `W` stores, before any confirm leaves |
| A held store reply leaves after a fence or a new recovery | The confirm checks the epoch and the incarnation |
| A repeated or lower store is acknowledged before a flush | It waits for the newest record's position |
| A refusal follows a store | From the first store on, every failure is uncertain. So is a `DEL` that partly ran |
| Rewriting the last block tears an earlier frame | That frame's bytes are the same in the old sector and the new |
| Compaction deletes a record whose successor is not durable | It flushes all that is appended before it deletes |
| Compaction drops the record that a `Replace` falls back to, or outlives the `Replace` | The entry carries the record, and segments go oldest first |
| A write slips between a digest and its index | Each register need only be seen at one moment |
| A stale view makes a false witness | Each page is checked against the epoch by the replica that sends it |
| A resume gathers from replicas left in an old epoch | Any `R` that remember include a member of each later vouch, which holds its union |

## What remains unproven

- The table is argument. No test tears a write on a real device, and it is assumed that a sector is written whole.
- A fast enough [flood](hardening.md#floods-and-quotas) on a peer port can keep new links out. Keep that port from clients.
- A node that takes more than about three seconds over one shard's lift looks gone to the operator, who then gives up. We
  did not try a shard that large.
- The use of TLS and of the ciphers was read for mistakes, which is not a cryptographic review.
