# A forgotten fence lasted ten seconds when the clock went back

**Found by** the simulator, at seed 781054.

**How it showed.** An abandoned reset had fenced one member, whose clock then went back by about five seconds. The shard served throughout, but that member came back only ten seconds later.

**The cause.** The member measured its five seconds as the distance between two readings, in either direction. After a jump back of less than that, it first had to make up the jump.

**The fix.** When the clock shows a time before the fence, the five seconds count from then. The other waits that are measured in that way are of 1.8 s at most, so twice that breaks no promise.

**The cost.** After a longer jump back, the member waits five seconds, where it gave up its fence at once.

**The test.** `operator::it_lapses_as_soon_after_the_clock_has_gone_back`, with a mutation.
