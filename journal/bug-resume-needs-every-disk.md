# One bad link on any matching disk made `resume` fail

**Found by** independent testing, in [the fix for a slow source](bug-slow-source-holds-up-commands.md). No release had it.

**How it showed.** After a planned stop of five nodes, the last one's link lost every packet of over 1,400 bytes. Small ones passed, so no link was reported as cut.
`pawl resume` failed after 60 s, each time, and blamed the four healthy nodes. Before that fix it took 0.3 s.

**The cause.** A resume named every matching disk as a source, so that a member could turn from a slow one to another. But a member must hear from all its sources, so each was required.

**The fix** is in the operator alone, and the orders are of the kind that release 0.2.0 obeys. Each member is given one source. A whole disk that matches is given itself, and so needs no link.
Each such disk but the first also serves one member that has to copy, provided that a write quorum can do without that member. The rest copy from the first. So three notaries copy from three disks, and a bad link holds up only one of them.

We could have named one source, and begun again with another if it was slow. But a notary would lose what it had copied, and a large shard cannot be told from a slow link by time alone.

**The cost.** A member that was given a slow disk is left behind, and recovers once the shard serves.

Independent testing then found that this ignored racks. With one rack on 5 Mbit/s, another rack's notary was told to copy from it, and a resume took 45 s. A member now copies within its own rack if a disk there matches.
The script [`slow_rack_holds_up_resume`](../testing/bugs/mended/slow_rack_holds_up_resume.py) tests that.

## The second fix

If a write quorum needed every member that had to copy, as when a notary was away, they all copied from the first matching disk. So did most of them if only two disks matched. A slow link on that disk still held up the resume.

An order to gather can now say that any one source will do. A member is given every whole disk that matches, those of its own rack first. It asks them in turns, keeps what it has copied, and ends with the first that it has all of.
The result is still checked against the stop's fingerprint. The operator's pairing of members with disks is gone.

A stop doubles the turn at each change of source. Among equals that could give a slow one most of the time, so a turn doubles only once each has had one. We also thought of measuring each source's rate, but a distant source shows no gain in a short turn.

**The cost** is a field in the order, and a slow disk's share of the time even for a member that has a quick one in its rack. A member also copies across racks once its first turn of 0.4 s is over.
With 16 MB and one disk on 2 Mbit/s, a debug build resumed in 6.6 s, which includes the wait for an absent notary. Before, it had not ended after 30 s.

**The tests** are the resumes in `scripted/stragglers.rs`, `a_gathering_from_equals_waits_for_no_slow_one` and [`slow_disk_holds_up_resume`](../testing/bugs/mended/slow_disk_holds_up_resume.py).
