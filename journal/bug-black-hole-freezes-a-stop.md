# A link that loses only large packets keeps a `stop` frozen

**Found by** independent testing. It is still open.

**How it shows.** One replica's link loses every packet of over 1,400 bytes on its way to the other nodes. The shard serves. `pawl stop` freezes it, gives up after 60 s, tries for 60 s more to put it back into service, and leaves it frozen. Nothing is lost.
A reset gathers in the same way.

**The cause.** Heartbeats pass, so no link is reported as cut. Every member must get a page of digests from every source, and that replica's never comes. It holds what the others hold, so it is not left out as [a laggard](bug-slow-source-holds-up-commands.md).
The command's advice names the members that wait, and not the one that they wait for.

**What to do.** Stop that node, or mend its link, and run `pawl resume`.

**Why it is not mended.** [A resume](bug-resume-needs-every-disk.md) can give each member one source, because the result is checked against the stop's record. A stop has no such record. To skip a source there would rest every acknowledged write on a comparison of reports, which for a node of 0.2.0 have only a digest, and we have not made that argument.

**The test** is `testing/bugs/black_hole_freezes_a_stop.py`, which is expected to show the bug.
