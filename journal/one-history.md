# One history for all copies of the operator's folder

**The problem.** The folder held four counters: ballots, the manifest's serial, membership numbers and the serial of the list of users. Nodes obey the highest, and a second copy gave the same numbers other meanings.
Independent testing showed it five ways. After a restore, one returning node made 20 of 40 keys serve a retired value, or brought back a revoked password. Two operators undid a revocation with no fault. A salvage with four true disks put version 9 back to 4. And two resets shared a tag.

[The protocol](../docs/protocol/restores.md) has the rules that we chose. [A log of epochs](epoch-log.md) has since replaced the ledger's lists. This page has the options. Those that we rejected were argued, and not built, unless it says so.

## Numbers

| Option | Outcome |
|---|---|
| Leave out 65,536 ballots on request, as before | Mends one counter, and only if somebody asks |
| A hash chain | A restored folder computes the same hashes |
| A random name for each history | Tells two apart, but a node cannot tell which is the later |
| The clock, always | Our first draft. An old copy that sees two rolled-back nodes would sign a manifest that outranks the true one, and every holder would drop its shards. A counter had lost that race harmlessly |
| The clock, if every shard serves or a restore is beginning | Chosen. Otherwise a serial rises by a random amount |

`init` still counts, because clients name epoch 1 before they have seen any. So the code by which a server follows a shard back to a lower epoch has stayed.

Unique ballots removed the left-out ballots, the hashed eras, a fenced member's era, and four checks for two epochs of one number. One of those had let two old disks block a resume that three true ones matched.

## Disks of a lost history

| Option | Outcome |
|---|---|
| Lift every record at a restore | Nothing tells a restore from a resume, so every resume would rewrite every disk. Plain registers are not lifted |
| Leave out a disk whose highest epoch is unknown | A disk that was copied halfway through its recovery has both histories, and passes |
| Drop each record whose epoch the ledger skipped | Chosen. The fence already walked the table to undo lifts |

At first one list served for both abandoned salvages and skipped epochs. Two seeds of the simulator showed that wrong: the fence dropped a pending reset that such a salvage had added, and the register was on no disk until the next gathering. The lists are now apart.

A copy that catches up cannot keep its own gaps: another may have run `--other-history=keep`, and this one would then erase true records. So at first it forgot them.
The new seeded runs failed at seed 382, where such a copy salvaged with one old disk and served a lost write. The manifest now carries the gaps, and 3,000 seeds pass. It costs a second signature and 16 bytes for each resume of the cluster.

Seed 24 found what remains. A backup of running nodes is from the middle of an epoch, and the lost writes of that same epoch look like uncertain ones. The runs allow those, provided that no version goes back.

Leases were built at the same time, and have a generation that only rises. In our first trial of both, a node returned from a lost history with a later generation, and five of six shards halted. A salvage of nodes that have all restarted now begins a generation, as a resume does.

## Turns

The design asked for a majority of the nodes. We ask instead that no node in sight refuses. A majority would have needed an exception for every command that mends an outage, and the quorums that commands need already meet.
What is left is two commands that only sign, on two sides of a partition. One change is then lost, unless it is a revocation.
The list of users has its own turn, or a revocation would wait for a colleague's rebalance.

A ledger catches up unasked only from a cluster that serves. Doing so from halted nodes would send an operator to a salvage while a colleague holds the record of a stop.

## Resets and stops

The ledger keeps each key's last reset, and a salvage adds them by the path that a pending reset already took. They hold keys and values, so they cannot go into the manifest, and another copy does not learn them.

A salvage that can prove its assumption false says so, but `--yes` still goes ahead. It is the documented step after a resume has found no matching disk, and no other step would work.

## What is left

**After a restore from a backup of running nodes, no salvage can leave out the writes that followed the backup.** That restore is a salvage from old disks, under a ledger that names their epoch. So is a mistaken salvage after a power cut, and the ledger and all the disks are the same in both.
Given a disk with the later writes, the next salvage must bring them back in the second case, since they were acknowledged and nobody chose to drop them. It then does so in the first. Only the operator knows which it was, and shows it by keeping such disks away.

**Two operators across a partition can be stopped, at a price that we have not paid.** Each side has a read quorum, which is all that signing needs. If a change that only adds rights or nodes needed a write quorum, one side would be refused.
But then nobody could add a user or a replacement node while any shard only reads.
