# A write that two deaths catch leaves its register unreadable

This is not fixed. With two survivors it cannot be. With three it could be, by another round in every write.

**Who found it.** Independent testing. [We knew of the case](caught-writes.md).

**How it showed.** Clients wrote 16 registers through two of five nodes, with a write quorum of four, and those two were killed. Fifteen seconds later
the three survivors still answered `TRYAGAIN` for some of the registers. No answer was wrong, and the registers come back with either node.

**What caused it.** The survivors have confirmed the write, and its decider is among the dead. They cannot tell death from a cut link.

**Two survivors cannot always answer, under any protocol.** Suppose that every pair of replicas can finish a read with no word from the others, at any moment.
Take two pairs with no member in common, and stop a write after each of its steps in turn. At first both pairs would say "old", and at the end both would say "new".
A step changes one replica, so at some point one pair would say "new" while the other would say "old". Cut them apart there, and read the first and then the second. That read goes backwards.

**Three survivors cannot answer with the present rounds, under any rule of reading.** A coordinates, and C, D and E have confirmed. In one run A then confirms and acknowledges the write.
In another their replies are lost, and A and B go on answering "old". The three have been sent the same in both. "Old" would lose a write in the first, and "new" would let a read go backwards in the second.
The write quorum is what lets A and B read, so the three cannot finish the write by themselves.

**Three could answer with one more round.** The first argument does not apply to them, since a pair may refuse while a write is under way. Before anybody says "new", a member of every three
must know that no pair can still say "old". So we tried this design on paper:

1. After the confirm round, the coordinator tells the members that the record is *committed*. It acknowledges and settles only when three have replied.
2. A pair reads as it does now, and takes a committed record for one that is only exposed.
3. Three members of which none has the commit say "old", since nobody can have said "new" before they were asked. If one has it, the reader tells the other two, and says "new".
4. A member that has recovered cannot say that it never had the commit, since its two witnesses may both have missed it. So a restart during the write can still block the register.

It is not built, and has not been through the model checker. It adds a round trip to every write, and to the time for which each write holds up the pairs that read its register. So it would
catch more writes in the loss of three replicas, which is the outage that these quorums were chosen for. Using the store as the first of its two rounds would instead hold readers up for a flush.
It also changes what a reply to a read means, for nodes and for the library, and no write that release 0.2 coordinates or settles could use it.

**What to do meanwhile.** With `--write-quorum 3`, or with racks declared and the loss within one, the survivors are a write quorum and finish the write.

**Which test shows it.** `testing/bugs/caught_write_unreadable.py` shows the bug. The two runs are `three_survivors_cannot_tell_a_write_that_was_acknowledged_from_one_that_is_not_in_force`,
in `testing/sim/tests/scripted/deciders.rs`.

## Notaries do not help

At [a quarter of the target](quarter-of-the-target.md#the-rack-loses-power), a rack took one replica from each zone, and up to 77,000 reads failed. Two replicas and three notaries can survive that, which is five members of eight. They still cannot answer.

A and B are in one zone, C and D in another, and E in the third. A coordinates, and B, D and the notaries have confirmed. In one run C and A then confirm, the write is acknowledged, and A, C and E die.
In another those three are only cut off, before they confirm. They are a read quorum, and go on answering "old". The five hold the same in both.
These runs are `two_replicas_and_all_the_notaries_cannot_tell_either`.

| Idea | Why not |
|---|---|
| Say "new" once the lost members' leases must have lapsed | They may be cut off from the survivors alone, and keep their leases through other voters. A process that regains its lease also keeps its memory, and would say "old" |
| Count a member that has restarted as a holder, since it must recover from the survivors | Its refusal does not say whether it has already copied the register. It would also help only after the power is back |
| Let the notaries decide. They confirm only after a write quorum of replicas has, so two of them can always finish a write or rule it out | It looks sound, and would answer these reads. But it adds a round trip to every write, in which the replicas hold up readers. A notary must also tell such a confirmation from one of 0.4.0, which takes a new peer format |

## Which registers were refused

The runs on separate machines kept no keys. So we killed three of five replicas, one in each rack, in a cluster with three notaries, while 20 clients wrote 3,000 keys with a skew and went on trying afterwards.
In three cuts, 25, 19 and 24 registers could not be read. Each had had a write under way within 50 ms of the cut. None was among the 725 to 1,113 whose writes began only later.
