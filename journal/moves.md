# Moves and resets

A shard must change its members while it serves. A fence and a vouch with new members would do that,
but would pause the shard, and leave it fenced if the operator's machine died half-way. We use joint
quorums, as RAMBO does (Lynch and Shvartsman, 2002). The operator alone numbers and signs the
memberships, so no consensus is needed. [The protocol](../docs/protocol/moves.md#moving-a-shard) has the
rules and the argument.

## Where the code departs from the first design

| The design | The code | Why that is enough |
|---|---|---|
| Newcomers recover without voting | That is a membership of its own, Preparing | They are sent writes, and Joint stalls none |
| Every membership is confirmed, and recorded in the ledger | Only Joint and Handover are confirmed. The ledger keeps only ballots | Only those two must shut others out. The membership says which step is due, so a new run repeats it |
| A member refuses an older membership, and a recovering one follows its witnesses' newest | A member refuses any but its own | Every quorum is then of one membership |
| Leavers wait until the last membership is complete | They drop their copies when they see it | Handover is complete, so nobody reads from them. To drop a replica is as safe as a crash |
| A move is abandoned by going back through its steps | Only before Handover, and in one step | Until then every write quorum includes one of the old side |
| A stop or a salvage fences the last two memberships, and picks a side | It keeps the membership, and fences its write quorum | That meets every read quorum that could still be in use |
| The new side copies an old read quorum | A member that stays counts itself as a witness | It serves, so it is one |
| Nothing on values | A move waits for values as well as tags | The leavers may have the only copies |
| A request names its membership | A direct client counts replies made under its newest, whatever its call named | The reply says which membership it was made under |

A reading of the code that set out to break these found no stale answer that a move could cause. The
price of the sixth is that under Joint and Handover even a salvage needs a write quorum of both sides.

## What the reading found

Each was shown by a scripted run that failed, and is now a rule in `testing/mutations/rules`.

1. **Two resets could share a tag, and a read returned the older value.** Resets of one register to one
   version differed only in their epoch. A bare tag takes a record that differs in that way for its
   own, since that is what a salvage's lift looks like. A reset's writer is now its ballot.
2. **A reset that was cut short could replace a later write.** Its record reached a disk after one round
   of fences, which does not show that the old epoch has ended. That epoch took version 8, and a salvage
   with true disks then put version 3 back. A reset now gathers once without its record.
3. **A reset that was cut short spoilt a planned stop,** since no disk matched the digest any more. A
   stopped shard now refuses a reset.
4. **A move could lose a value although every disk was true,** in two ways. The mover went on if each
   old replica had lost as many registers as the new side, though they need not be the same ones. And a
   value that a search found after the copy was counted before it was flushed. A replica's copy now ends
   only when it has no bare tag and has flushed. We could have compared digests of the lost registers,
   but a notary that leaves may have the value too. So a move waits until a lost register is written.
5. **The leavers dropped values that the new side had lost during Handover.** The last step now waits too.
6. **A dead replica could not be replaced.** A copier that briefly saw too few witnesses forgot those it
   had heard, itself included. With two of three replicas left, it then never found a quorum.
7. **A search did not ask for the record of a lifted bare tag.** Only the replica whose own disk had it was
   mended at once.

One weakness remains. A settle lets the notaries forget a value only if its attempt never retried, since
a replica that stored long ago may have restarted and dropped the record. That rests on the clock. A host
that restarts two replicas within one attempt, and rolls back two more, makes the register lost. No
answer is wrong.

## The simulator did not notice

We took 13 rules of a move out, one at a time, and ran 3,000 seeds without each. Every seed passed. Moves
happened, but newcomers were sent nearly every write, and few reads fell between two steps. So:

- The simulator now asks whether *any* read quorum, under any membership that the host could hand out,
  would miss a complete record, or could still answer under a membership that has been ended. It also
  checks the disks of the side that reads whenever a membership is issued.
- The host keeps manifests from some nodes, and hands back old ones with true disks as well as false.
- During a move it may drop settles and the newcomers' stores, and hold up a copier's flush.
- Half of the runs with moves have few other kinds of fault, since a halted shard does not move.

| Rule taken out | A seed that fails, of 5,000 |
|---|---|
| The copy | 46 |
| The copy is exposed | 46 |
| A write quorum takes up Joint before the copy | 47 |
| Pulls under an old membership are refused | 47 |
| Handover is complete before the end | 50 |
| Requests under an old membership are refused | 205 |
| Handover is not skipped | 425 |
| Writes under Handover need the old side | 425 |
| Writes under Joint need the new side | 452 |
| The operator's commands ignore another membership | 1,381 |
| The copy is flushed | 1,958 |
| Joint is confirmed in a second round | None |
| A coordinator begins again | None |
| A recovering member forgets its witnesses | None |

The last three rest on their scripted tests alone. With every rule in place, 60,000 seeds passed. These seeds are those of the
simulator before it drew resets, which changed every run.

## Resets in the simulator

The history checker knows only versions that rise, and that is what lets it decide without a search. A reset that was cut short may take
effect at any later salvage, so teaching it resets would mean trying each place. We did not try that. The simulator instead looks at what
the first member of each epoch serves. If a reset has taken effect, the register's history is checked and ended, and a new one begins with
the reset as its first write. So it is told where a reset falls, but three demands rest on no such word: a reset that is vouched for takes
effect, nothing answered before it is read after it, and it replaces no write that was made after its record was sent.

**Seed 13,602 failed, and we changed the demand, not the store.** The library had hedged a write of version 3, and one copy was
acknowledged. The operator reset the register to version 1. The other copy then arrived and put version 3 back. To refuse it, a write would have to
name an epoch, which clients do not know and which would fail honest writes across every stop. So this is a stated limit, and the simulator
counts the library's versioned writes as uncertain after a reset. If the operator keeps to the runbook and does not go below the last
good version, only the mistaken write itself can come back, and a second reset mends that.

**We then changed the store after all, and put the demand back.** The library does know the epoch, since it peeks before every write. Its copies now
name that epoch, and are refused in a later one. The price is that a write which is under way during a planned stop is refused, and not carried over.


With that, 150,000 seeds passed. They had 15,037 resets that were vouched for and 6,971 that turned up later, and 4,892 of all those fell in a move.

| Rule taken out | A seed that fails, of 20,000 |
|---|---|
| The reset's record is of the new epoch | 3 |
| Its fence is refused by a later epoch | 160 |
| Its tag differs from every other in more than its epoch | 3, perhaps only because the simulator tells resets apart in the same way |
| It leaves its sources intact | None |
| It is refused while the shard is stopped | None |
| It ends the old epoch before it writes | None |

The last four rest on their scripted tests. The runs with real nodes are in [testing moves](testing-moves.md).
