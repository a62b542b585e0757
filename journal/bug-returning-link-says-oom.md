# A write could get `OOM` just as a cut link came back

**Found by** independent testing.

**How it shows.** One of five replicas is at its quota, and a link between two others is cut and then mended. In the first second after that, some writes get `OOM`, though four replicas have room. Nothing is written.

**The cause.** A node [says `TRYAGAIN` instead](bug-quota-says-tryagain.md) only if a member is absent when the write ends. One that was absent while the write waited, and has just been heard again, does not count.

**The fix.** A write that has waited gets `TRYAGAIN` whenever a write quorum has room, whether or not one of its members is still absent.

**It came back,** in one run of CI and in six of twelve on busy cores, always through the proxy and while the link was still cut. The node took a wait of 0.2 s as the sign that a write had waited for an absent member.
But a coordinator that has just refused one request of a shard refuses the next after 25 ms. A trace showed such a write ending after under 0.2 s. Now the coordinator names the case itself, and the node looks at no time.

**The tests.** `a_write_that_lacks_room_at_one_member_does_not_wait_long_for_another_that_is_gone`, and [`returning_link_says_oom`](../testing/bugs/mended/returning_link_says_oom.py).
