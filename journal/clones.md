# A second copy of a node

## The problem

A host can start a node twice and keep both lives running. At `fbf301c`, with five real nodes, the old life and one replica that missed a write were a read quorum, and served the value before that write.
[The protocol](../docs/protocol.md#cells) has the rules that prevent this. This page says how we came to them.

## Choices

| Question | Choice | Why |
|---|---|---|
| What says that a shard has rolls? | Its epoch, through the operator's vouch | A host can hand a node an old manifest, so a flag there could be turned off. The manifest's format stays as it is |
| What does a default cluster pay? | No bytes: a roll follows a reply only if there is one | Its formats stay as they are |
| Does a reply carry its roll, or a digest? | The roll, which is about 180 bytes with notaries | With a digest, replies that differ would need another round trip to be compared |
| How does the operator count a quorum? | From members whose rolls have one digest | A status stays small, and members bring their rolls to agree by themselves |
| Is readmission an order, or a new epoch? | An order | A new epoch needs a fence, which would stop the reads too, and a read quorum of replicas. It could not bring back five replicas from their notaries |

## What was wrong on the way

The design had been modelled without moves, epochs or the operator, and every fault was in those.

**Two ghosts crossed to a new side.** The draft at `2f7ce7e` had each copier in a move enrol with the new side, so that the manifest need not name lives. Seed 16007 found a stale quorum within a minute.
Two earlier lives had shared a rack, and the move put them in different racks, where they were a read quorum by themselves. Each later life had been enrolled by the other, which proves nothing: admission is safe only because its admitters served first.
Now a life that has not copied begins again at the handover. That is less code, and a move no longer needs every member of the new side to be up.
That counted a member that was only away as restarted, so one that serves [now keeps its memory, and asks for a sponsor](bug-paused-member-forgets-at-move.md).

**A roll that outlasted its round.** The draft kept one for each shard in every coordinator and client. It could hold on to a life that was never admitted and that every member then forgot, and so refuse the true life for ever. Each round now has its own.

An independent reading then showed five more, each with a test that failed.

| Fault | Mend |
|---|---|
| **A stale read after a true readmission.** The new life counted enrollers that had since been replaced by readmitted lives, so a lower life could still be admitted | The order takes effect only if the life knew of all earlier readmissions when it reported |
| Two vouches that came early made the other members give up their fences, so an honest `resume` ended in `readmit` | A member keeps its fence until a write quorum serves |
| A handover that came late halted a shard whose members had restarted one at a time | Admission by both sides counts as a copy |
| Four clones that each reached one member halted a shard in which nothing had restarted | A life announces itself only once a read quorum has answered it |
| A life that died unadmitted could outrank the next, and put it out of service later | A life's number is at least the time |

The last four cost only availability, and the seeded runs could not see them. They excuse any shard that is past the bound, and do not ask whether the host or the protocol put it there. That is still so, and scripted tests guard those rules.
No seed turns the option on or off, either.

The new seeds also found a fault in default clusters. Seed 160738 let `--can-stop` take a replica that had missed two memberships for the empty notary that it was about to become.

## With real nodes

At `3c36bcf`, at full size and with the rack declared, the rack event refused nothing, and every shard read and wrote 0.71 s after the power came back. A rolling restart refused nothing either, and healed within 0.47 s each time.
Requests that had been sent to a dying node lost their connection, as in a default cluster.

All of [the independent check's](../docs/verification.md) trials with clones were repeated at `8a9f6ed`, and no answer was wrong. Five failed, only because the program had been copied under another name, which `pawl status` then printed. They passed under its own.

For the cost, nine nodes with notaries took the customer's load from stock clients, in turns, for three runs of 60 s. Times are in µs.

| | CPU a request | Read p99 | In the median second | `PING` p99 |
|---|---|---|---|---|
| Clone-safe | 86.5, 77.7, 80.8 | 2,529, 1,780, 1,961 | 1,766, 1,364, 1,398 | 1,289, 901, 941 |
| Default | 81.2, 78.5, 78.6 | 1,550, 2,013, 1,510 | 1,469, 1,488, 1,327 | 768, 1,018, 715 |

CPU is 3% higher by the medians. These runs cannot tell whether read p99 is within 5%. Four of them had a second in which the machine stalled, and in all six it was 2.0 or 2.1 times the bare `PING`'s.

## What it still costs

- A clone that reaches a read quorum puts the earlier life out of service, even if it is never admitted. Telling that life that it was safe to carry on would take a write quorum's word that the later one never served. We did not build that.
- With a write quorum of 4, a second restart while one node is away needs the operator. Quorums by rack are the better choice for a clone-safe cluster.
