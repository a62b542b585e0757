# One slow link held up `stop`, `reset`, `resume` and `salvage`

**Found by** independent testing.

**How it showed.** A replica on a link of 5 Mbit/s had fallen behind an import of 40,000 registers. Its shard served without it, but `pawl reset` froze the shard for 122 s, and `pawl stop` took 93 s.
After a planned stop, with 60 MB and one node on 10 Mbit/s, `pawl resume` took 44 s, though every disk matched. We then found that a salvage took as long. With the slow node turned off, `reset` took 0.4 s and `resume` 5 s.

**The causes.** A member copied its sources in order, and never left one. So every empty notary fetched the whole shard from the first replica, which for a resume was also the only source.
And a stop's sources were all the replicas that remembered, so seven members listed all that the laggard held, through its one link. The limit on late members begins only once a write quorum has gathered.

**The fix.** A member puts off a source that is slow, and comes back to it when it has the rest. Nothing begins again for this, so a notary loses nothing that it has copied.
A resume at first named all the matching disks, and the figures below are for that. It now [shares its members out among them](bug-resume-needs-every-disk.md).
A recovery's test for a slow page was not enough, since pages of small values come quickly even over a narrow link. So a source also has a turn, which doubles at each departure.

That cannot help with a source that differs, since every member must come to the same union. So a command whose sources differ begins again if no write quorum has gathered in fifty steps, and only once.
It then leaves out those that differ from a write quorum that agree. To choose such a quorum from the start would be quicker, but every stop under load would then leave out a healthy disk for the sake of one write.

| | Before | After |
|---|---|---|
| `reset`, the time without an answer | 94 to 122 s | 7.5 and 7.9 s |
| `stop`, the same | 93 s | 5.3 and 8.2 s |
| `resume` | 44 s | 5.5 s |
| `resume`, with 160,000 values of 60 bytes | 22.5 s | 3.9 s |
| `salvage` | 44 s | 6.0 s |
| `resume`, with every node on 20 Mbit/s | 22.5 s | 22.9 s |

**The cost.** The command still takes some seconds longer than it would with the slow node turned off, and a shard is frozen for that time. A member that leaves a source lists it again later.
A laggard that is left out must recover, and after a stop its disk does not match.

A laggard is still waited for if the others are no write quorum that agree, or if registers are lost. A salvage reads every disk that differs, since the yes was for those disks.
`readmit` shares both fixes where it ends a freeze. Otherwise its members recover, and a recovery [already leaves a slow witness](bug-recovery-stays-with-a-slow-witness.md).

**The tests** are `scripted/laggards.rs`, the resumes in `scripted/stragglers.rs`, and the gatherings in `enclave/core/tests/replica/narrow_links.rs`.
