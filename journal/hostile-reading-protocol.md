# A hostile reading of the protocol

This reading covered all of `enclave/core`, how `enclave/node` drives it, loading and compaction in `enclave/disk`, and the loops that drive
the direct client and the operator's procedure. It began at `4f3b9e5`. It looked for a wrong answer, a write that takes effect after a refusal,
a shard that does not heal, and a panic. The reader had written none of the code. Each finding was shown by a scripted run that failed.

## Findings

**1. A version could go back, within the static bound.** A stop, a reset, and a resume with no digest took their sources from the latest epoch
that the reports showed. That could be an epoch from before the last vouch:

1. In epoch 1, a write of version 5 reaches only E. The shard is stopped without E.
2. The vouch for the next epoch reaches only C and D. A write of version 3 asks those two, counts on the others, and reaches only D.
3. B, C and D restart. The operator resumes without D, on a report of A from before the vouch. A and E remember epoch 1, so version 5 is
   revived and read. Only a salvage [lifts](epochs.md#the-epoch-is-the-first-field-of-the-tag) what it revives.
4. A salvage with five true disks finds version 3 in the higher epoch, and prefers it.

Step 2 used to be impossible. A write stored nothing until a write quorum had answered in its epoch, and that left no read quorum which
remembered the epoch before. Nobody had written that dependence down, and [asking only a read quorum](less-work.md#work-that-is-no-longer-done)
removed it. We had thought that a wrong guess there could cost no more than an uncertain write.

Step 3 needs an old report, since a fresh one shows that A waits for the vouch, and the operator then sends it. The real commands survey the nodes
before they take the ledgers' lock, so it would take two commands at once and a host that holds a link up. We did not stage that with real
nodes. But no rule of safety may rest on a report being fresh. Sources must now remember the last epoch that the ledger vouched for. With fresh
reports that changes nothing. The test is `a_resume_does_not_go_back_behind_the_last_vouch`.

**2. The protocol's page promised four copies of every value.** It said that a record is on four disks, or else the notaries keep its value. But a notary that
recovers from replicas takes only tags. With a rack off, two such recoveries and two rolled-back disks make the register lost. No answer is wrong.

| Option | |
|---|---|
| A notary that recovers during an outage copies every value | It cannot tell which are on too few disks, so it would need a replica's memory |
| It afterwards asks the other notaries for the values that they keep | That helps only while one of those is up and another is not |
| **State the limit** | Chosen. The test is `notaries_that_recover_from_replicas_take_over_no_value` |

**3. The observer was sent digests.** A digest is a XOR, so a host that sees 129 changes to it can find writes that cancel, and drop them from every disk.
In a scripted run, `resume` accepted such disks, and 55 of 129 registers went back. [The reading beside the protocol](hostile-reading-trust.md) found this too, and has the fix.

## A harsher simulator found nothing more

The simulator differs from a real node in ways that no seed can show. We closed those below in a copy of it, which was not kept, and ran 200,000 seeds
with the first finding mended. All passed.

- Three of every four of a coordinator's slots counted on every member without asking, however long it had been silent.
- Clocks stood still for up to three seconds, where they otherwise only jump.
- Compaction ran far more often and removed any prefix of the log, as the deletion of one segment does. Sometimes it wrote the log afresh from memory.
- Members were told to wait before asking for a page, as the pacer does, and coordinators refused all that waited, as on a node that is cut off.
- Reports were stale more often, and the operator walked away more often.

## Examined and found sound

This is by reading, and so is weaker evidence than a test.

- **Quorums.** Both rules, with and without notaries, in each stage of a move. The floor, and the decider's discount when the decider restarts, leaves or is a newcomer.
- **The digest that stands in for a lookup.** Equal digests do mean a register at rest with that tag, for a notary too, and across epochs. A
  versioned write's hash shares its key with the digests, but their inputs could meet only in an epoch near two thousand million.
- **Settles that wait, or are dropped,** cost a reader time and nothing else.
- **Bare tags.** No path makes an unsettled one, or hands one to a client as a value. A higher record stands in only within its epoch.
- **Refusals.** Every way in which a coordinator or the direct client gives up says `UNCERTAIN` once a store or an unanswered copy has left.
- **Direct reads and repeated writes.** Shared rounds end before the first byte leaves. Replies are of one epoch and membership. Every spare copy names its epoch.
- **Moves with the operator's commands.** A stop under Preparing leaves the new side serving in the old epoch, but Joint cannot be completed there.
  A node that skips manifests keeps a stale replica, which counts for nothing until it has copied.
- **The node.** A store's reply and a notary's release wait for the flush. A manifest is published before a replica adopts it. A newcomer neither loads nor logs
  until its manifest is saved.
- **The log.** Deleting the oldest segment never revives a record that a `Replace` or a `Clear` removed. A batch that is written twice replays to the same state.
- **Panics.** A client's call is checked for its shard, version, size and bucket before the core sees it. We found no assertion or index that a client or a host can reach.

A node whose manifest is so old that all its peers have been retired can reach nobody. That is [known](../docs/maintenance.md#growing-and-shrinking), and any command of the operator's mends it.
Recovery over a link so slow that one page takes two seconds was not tried.
