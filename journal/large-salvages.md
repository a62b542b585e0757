# A salvage that takes what a resume does

**The problem.** [The check of release 0.4.0](release-check.md) saw salvages of 10 million registers take minutes, and 12 minutes with disks from before an earlier one. The cluster is down meanwhile.

`testing/benchmarks/salvage.py` shows it. With all five nodes on one core and a million registers, a resume cost them 0.1 s of CPU. A salvage after a power cut cost 7.7 s, and one with two older disks 27 s.

## The causes

1. **The lift.** A salvage moved every versioned record from before the last epoch into its own. That writes the whole shard to the log, and then to a checkpoint.
2. **What a lift leaves behind.** A disk from before it differs from the rest in every tag. Its member fetched every record, and every other member fetched all of that member's, to look for rivals.
3. **Looks that began again.** A member turns to another source after 0.4 s, then 0.8 s, and so on. In a union that loses nothing. A look for rivals changes no table, so each turn began from the start.
4. **Replacing by removal.** A transfer took out each differing record and then inserted its successor, so a segment was compacted each time that a sixteenth of it had gone.
5. **Passes over every register,** to find lifts to undo, lifts to judge, and a member's own rivals.
6. **Turns.** To save memory, only a sixteenth of a node's data gathered at once. With 20 shards that is one, on one core.

## The roofline

A resume compares one fingerprint for each shard and flushes a stamp. A salvage must also copy what differs between the disks, and need do no more.

A lift cannot come near that in this disk format. It writes about 180 bytes for each copy, so a node with 40 million writes 7 GB, which is 14 s at 500 MB/s. It hashes each record twice, so it costs at least what loading the disk does.
So the lift had to become rare.

## When a lift is needed

It keeps a *revived* version, which the last epoch never saw, from losing later to a lower one of an epoch in between. A resume revives nothing, and lifts nothing. Neither need a salvage, if the last epoch opened with every older versioned record of the union.

| Option | Verdict |
|---|---|
| One log entry that lifts a whole shard | A new disk format, and every digest must still be computed again. Not built |
| Lift only the revived records | A member that has finished offers the union, so the others cannot tell which those are. Not built |
| No lift if every disk is of the last epoch | Wrong. A salvage that was cut short may have put a revived version on them all |
| The same, unless a disk says that a salvage has touched it | Built first. Release 0.4.0 does not say so, and silence must not count as proof |
| No lift if every disk has a mark that it is untouched | Built next. One old disk, such as that of a node which missed a resume, still cost a lift: one run of the second row below took 3.9 s |
| No lift if one disk of the last epoch still has its mark when it holds the union | Chosen |

A replica marks its disk when it begins to serve. It then has all that the epoch opened with, so the mark goes if the disk ever gains a versioned record of an earlier epoch.
All members end with the same union, so one that has kept its mark speaks for the rest, whatever their release. If none has, the salvage fences again under a new ballot, and lifts. That is just what a second command does after one that was cut short.

The mark needed no new layout. It is in the stamp's field for a gathering's ballot, and costs 8 bytes a stamp. It repeats the stamp's digest, so any record that release 0.4.0 adds makes it void. A halted member reports it in the field for its era, which was 0.

Real nodes of both releases were tried together:

| Case | Lifts |
|---|---|
| Three of five nodes run 0.4.0, or an old disk is on a node of either release | No |
| Every node, every disk or the operator is of 0.4.0 | Yes |
| A node of 0.4.0 has a version that the last epoch never saw, and only one node is new | Yes, at the second gathering |
| 0.4.0 was killed in a salvage that had spread such a version, whose own disk was then lost | Yes |

## The other causes

A look keeps to its source. A transfer replaces a record where it lies. The passes skip segments without the epochs in question, and ranges whose digests agree. A lift hashes 16 records at a time.
A member frees the records that it has replaced as it goes, as a recovery does.

We guessed that shards then need take turns only if some disk had missed an earlier salvage. That was wrong. In `salvage_doubles_memory.py`, with 20 shards of 4 KB values, a node of about 110 MiB grew by 33 to 80 MiB without turns, and by 10 to 17 with them. So they always take turns.

## Figures

These are of the release, with a million registers on 8 cores of a busy machine, in turn.

| Seconds | 0.4.0 | 0.4.1 | Memory rose by, 0.4.0 | 0.4.1 |
|---|---|---|---|---|
| A salvage after a power cut | 2.1, 1.7, 2.0 | 0.5, 0.4, 0.4 | 16% | 2% |
| With two old disks | 8.8, 6.9, 9.2 | 1.0, 0.8, 1.0 | 15 to 16% | 4 to 5% |
| One that lifts | 1.9, 2.7, 2.3 | 1.6, 1.7, 1.8 | 17 to 18% | **32 to 41%**, which is not traced |
| With two disks from before that lift | 9.9, 8.3, 8.9 | 3.8, 4.0, 4.5 | 6 to 16% | 8 to 15% |

**The rest are of the build that seldom took turns,** so the release is slower in their first and third rows.

`salvage.py` gave five nodes 20 shards of versioned registers, and checked every register at the end. The times are the command's, after the disks were read. That took 1.1 to 1.6 s with 3 million, and 3 to 4 s with 10.

With 3 million, the nodes shared 16 cores, and the builds ran in turn, but only twice each. With 10 million they shared 32, and only the new build ran. A fifth of a core or less was stolen.

| Seconds | 3 million, 0.4.0 | Now | The nodes' CPU, 0.4.0 | Now | 10 million, now |
|---|---|---|---|---|---|
| A salvage after a power cut | 4.1, 4.2 | 0.2, 0.2 | 31 | 0.2 | 0.2, 0.2, 0.2 |
| With two disks from before that salvage | 10.9, 11.2 | 1.5, 1.5 | 73 to 75 | 7 | 6.4, 6.8, 6.9 |
| With no disk of the last epoch, so that it lifts | 4.0, 4.3 | 3.4, 3.6 | 28 to 29 | 21 | 10.4 |
| With two disks from before that lift | 11.7, 13.7 | 4.4, 5.1 | 62 to 75 | 25 to 32 | 29.7 |
| A resume | 0.2, 0.2 | 0.2, 0.2 | 0.1 | 0.1 | 0.2, 0.2, 0.2 |

The first row is mostly the lift that is skipped. The third and fourth gain most from the other changes, which were not timed apart.

No node grew by more than 14%, in either build. A node with one shard, of which every value was replaced, went from 107 MiB to 138, and to 162 under 0.4.0. That is one run each.

**Old disks still miss the target.** Their shards take turns, so with 10 million about three of the 32 cores worked. The largest item in the profile is a cache miss for each record that is read in hash order, at over a quarter of the recovery loops' time.
To drop the turns would risk a node's memory in just the salvage that mends a mistaken one.

## The other wrong answers

We went through the known issues again, for guesses that could become questions.

- **A ledger that has caught up from halted nodes** could not see that some disks had finished a gathering, and so could replace a conditional write that had been read. Members now report that ballot, and the salvage asks for `--redo` or `--no-redo`. The ballot also shows up an old folder.
- **`--no-redo` was ignored** beside `--despite-stop` or `--other-history=keep`, so deleted keys came back against the operator's word. The pair is now refused.
- **An old folder with equally old disks** has the bytes of a first resume. The ledger could record its own inode and time of birth, and a copy could be refused. That misses a snapshot, and an original that a colleague's copy has overtaken. It would refuse a folder that is unpacked into a container, and the documented restore. Not built.
- **A restore with the nodes' clocks set back** looks like a resume by an operator whose clock is fast. To refuse one is to refuse the other.
- **Two operators across a partition** each look like one operator in an outage. A majority could be asked of additions, but not of a revocation, which would still undo them.
- **A disk that was not restored** looks like one that was rolled back. Only a comparison of every record, before the operator's yes, could show that it adds something. Not built.
