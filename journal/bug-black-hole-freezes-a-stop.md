# A link that loses only large packets kept a `stop` frozen

**Found by** independent testing.

**How it shows.** One replica's link loses every packet of over 1,400 bytes on its way to the other nodes. The shard serves. `pawl stop` freezes it, gives up after 60 s, tries for 60 s more to put it back into service, and leaves it frozen. Nothing is lost.
A reset gathers in the same way.

**The cause.** Heartbeats pass, so no link is reported as cut. Every member must get a page of digests from every source, and that replica's never comes. It holds what the others hold, so it is not left out as [a laggard](bug-slow-source-holds-up-commands.md).
The command's advice names the members that wait, and not the one that they wait for.

**The options.**

| Option | Why not, or why |
|---|---|
| Skip a source whose fingerprint equals the member's own | Every acknowledged write would rest on a comparison of reports. And under load the fence catches writes, so the sources differ |
| Make heartbeats large | A shard that serves over such a link would lose a member all the time, for the sake of a rare command |
| Keep a list of lossy peers in each node | A peer that was killed loses pages too, and would stay on the list after its restart |
| A gathering member reports the source whose last page was lost | Chosen. The command counts that link as cut, and the rules for cut links need no new argument |

Leaving the source out is not enough if a write quorum needs it. It then stays as a member and copies from the others, which must still be a read quorum.
That makes it forget its epoch, so a command does it to one member only.

**With no member to spare,** the shard still stayed frozen if a member could not receive large packets, or two could not send them. A salvage must read every disk, so it failed after 60 s.
No choice of members helps there, so the pages now get through. If a link for pages falls silent, or its dial fails, while the peer's heartbeats pass, the next dial asks for segments of 1,024 bytes. Linux can do the like by itself, but only by a setting of the whole host.

**The cost** is about 3 s for each such link before it is found out, and more packets until a link that was wrongly suspected is next dialled. Requests keep their full packets, since they need only a quorum.
A path that loses even packets of 1,100 bytes is still handled by leaving a member out, and otherwise the command names the link.

**The tests** are [`lost_pages`](../testing/sim/tests/scripted/lost_pages.rs), [`black_hole_freezes_a_stop`](../testing/bugs/mended/black_hole_freezes_a_stop.py) and [`black_hole_with_no_member_to_spare`](../testing/bugs/mended/black_hole_with_no_member_to_spare.py).
