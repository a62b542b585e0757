# Epochs and the operator's procedure

The starting design had epochs and four operator commands in outline, and had never modelled them.
These are the places where the code departs from it, and what happened when each was attacked.

## The epoch is the first field of the tag

A record that a vouch did not see must never replace a write made after that vouch.

| Option | Cost |
|---|---|
| Seal each record under the current epoch | Every resume rewrites every record |
| Order by version, then epoch | Free, but an unseen version 9 replaces an acknowledged version 2 |
| **Order by epoch, then version** | Chosen. A record keeps its tag for life, so a resume writes nothing |

This was wrong as first written, and within the static bound:

1. In epoch 1, a write of version 5 reaches only E. The shard is stopped and resumed without E.
2. In epoch 2, a write of version 3 reaches only A.
3. A salvage without A revives version 5, and a client reads it.
4. A salvage with A finds version 3 in the higher epoch, and prefers it. A retired version is back.

The mend is that a salvage *lifts* the versioned records that it keeps into the last epoch that was
vouched for. Plain records need nothing: either order of two uncertain writes is linearizable. We
lift to that epoch, not to the new ballot, so that a salvage with no resume or salvage before it
still rewrites nothing. Any later one rewrites each versioned record that has not been written in
the last epoch. [The review](code-review.md) timed that.

We thought of skipping the lift when all the disks agree. But an interrupted salvage can leave the
revived record on every member, unlifted, so agreement proves nothing.

## An abandoned lift is undone

The lift had a flaw, which [the review](code-review.md) found and we chose to document. A salvage begun past the static bound lifts an
old version, and is given up. One such disk then outranks the true ones in a later salvage that is within the bound. After deciders
shifted the simulator's schedules, seed 141637 met it, and a read went backwards. A failing seed is not mended by a warning.

| Option | |
|---|---|
| Lift only after the operator has recorded its decision | That only renames the abandoned salvage as a finished one |
| Drop the lift, and rank by version first | An unseen version 9 would replace an acknowledged version 2 |
| Discard what an abandoned salvage lifted | It may be the only copy left |
| **Remember where a record came from, and put it back** | Chosen. Four bytes on lifted records only |

A lift now goes into the salvage's own ballot, so that each attempt's records can be told apart. The ledger lists the ballots that were
never vouched for, and every fence carries that list. It lists the abandoned and not the vouched, so that a lost ledger undoes nothing.
The undoing is done at the fence, since another member may copy from a replica before that one has its order to gather.

Seeds 0 to 3,999,999 pass at `5448185`. A review found that we had changed the messages without raising the peer format, so that an
older node took a lifted record for a tombstone. One thing is left: a resume compares digests before its fence, so after an abandoned
salvage and a restart of every node it may find no matching disk. A salvage then finishes without loss.

## One procedure for four commands

`init`, `stop`, `resume` and `salvage` all fence, gather, and then record a digest or vouch for it.
They differ in whose state is gathered. Gathering doubles as the second round that shows the fences
to have stood together, so there is one argument to check, and not four.

The simulator gives any command at any time, drops it half-way, feeds it old reports, and replays
its orders. It found no way through. It did find that the procedure could leave a shard split over
two epochs, dead but not reported as halted; see [the findings](simulator-findings.md).

## A stop needs W fenced, of which R remember

Asking for `W` replicas that remember would refuse a stop whenever two are recovering. Any `R` that
remember hold every complete write, and a recovering replica can be fenced and filled like any
other. A member stops counting as one that remembers when it gathers from others alone, or takes
part in a salvage. The second condition came with the lift: otherwise an interrupted salvage and a
resume could together revive a record without lifting it.

## The disk is made to match exactly

A log that only keeps the highest record cannot forget an abandoned write. Such a disk would never
match a stop's digest. `Entry::Replace` removes the record once recovery or gathering has shown that
no source has it. That is safe for the static bound, since a complete record is on some witness.
The simulator checks, as each write completes, that `W` disks have it or have been swapped.

## Witnesses count by whole passes

The design let each range of keys have its own witnesses. Counting a witness only after a full pass
needs one set for the shard. It loses little, because a pass that fails keeps its records, and the
next compares digests and skips them. A witness may even restart and recover between two pages: the
argument needs only that it was serving when it answered each.

## Reads take the R-th lowest `exposed`

Any read quorum gives a valid floor, so with more than `R` replies the read takes the best. It also
keeps each replica's lowest reply, since all were made after the read began. Before it finishes
another client's write it asks again up to three times, as the writer is usually one round from done.
The model checker covers both, with reads that overlap a write and a restart.
