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

**What is left.** A shard stays frozen until the link is mended if it has no member to spare and either a member cannot receive large packets, or two cannot send them.
A salvage must read every disk, so it fails after 60 s. In those cases the command names the link.

**The tests** are [`lost_pages`](../testing/sim/tests/scripted/lost_pages.rs) and [`black_hole_freezes_a_stop`](../testing/bugs/mended/black_hole_freezes_a_stop.py).
