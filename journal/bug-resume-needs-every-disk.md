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

## What is still open

If a write quorum needs every member that has to copy, as when a notary is away, they all copy from the first matching disk. So do most of them if only one or two disks match. A slow or bad link on that disk then holds up the resume, as it did in 0.2.0, until its node is stopped.

**The tests** are the resumes in `scripted/stragglers.rs`.
