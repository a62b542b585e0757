# A bare tag is an inert record

**The problem.** The notaries of release 0.2 forgot values, so a replica could be left with a tag and no value. A search for those values, and
rules that no command may drop the last copy, ran through recovery, moves, stops, readiness and `status`. No such notary can join a cluster any more,
but its bare tags may still be on disks.

| Option | Why not, or why |
|---|---|
| Keep it all | Every change to the store or the write path would have to carry it, and the simulator would have to go on imitating that release |
| Drop bare tags at load | The disk would no longer match its stop's digest, and in a salvage the retired value would win |
| Keep the record, and delete the search | Chosen |

A bare tag loads, ranks below its whole record, is copied like any other, and reads as `LOST` until it is written.

**What stayed.** A transfer still takes the value from a witness or a source that has it, so the resume of an upgrade uses every matching disk.
We expected that a disk which returned later would mend nothing. One condition in catch-up was enough to keep that: a replica also copies from a peer with fewer bare tags.

**The price.** Only the very record mends a bare tag. A later unfinished write no longer does, nor the record from before a salvage lifted the tag.
And no command waits for a member that is away because it might have such a value.
