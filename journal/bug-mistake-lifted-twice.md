# A retired version that is lifted twice outranks the right disks

**Found by** independent testing.

**How it shows.** A salvage on old disks is followed by a stop, a resume and another salvage. The right disks are then found, and one disk of the mistake outranks four of them. **This is not fixed.**

**The cause.** A record remembers only the epoch before its last lift. After two lifts that is the mistake's epoch, so the right record is too low to be a rival.

**What was considered.** These were reasoned through, and none was built.

- To remember the first epoch in place of the last. Undoing an abandoned lift would then undo one that was vouched for too, and a version that clients had read could go back.
- To lift no record twice. A lower version from an epoch between the two salvages could then outrank it, which is what a lift is there to prevent.
- To let any higher version be a rival. The version that a reset replaced would come back, within the bound.
- To remember both. That would mend it, but a record is laid out as it is stored and sent, and release 0.2.0 reads exactly one epoch after the value. It takes a new disk format, and a translation on old links.

The runbook says to set such disks aside.

**The test.** `testing/bugs/mistake_lifted_twice.py` shows it.
