# A write that stored nothing was uncertain, because a silent node had a copy

**Found by** independent testing.

**How it showed.** Three of five replicas were frozen. `PAWL.SET`s through a proxy ended `UNCERTAIN` in the first seconds, on a shard that could store none of them.

**The cause.** The nodes that are left refuse a write only once the others have been silent for 1.5 s. The client took that wait for lateness, and sent further copies until it came to a node that it knew to be away. That one never answered.

**The fix.** A write is not hedged to a node that seems dead, while one that does not has a copy. A node seems dead if it is silent, or if it has not replied since it was called away.
Our first attempt lacked that last condition. A node may be [wrongly said to be away](bug-partial-cut-misleads-clients.md), so partial cuts of a rack then failed 63 writes against 8 before, and we undid it.

In 20 freezes, 225 writes that began over half a second after the freeze were uncertain before the fix, and none after it. Of the 80 that began sooner, all were uncertain before, and 36 after.

**The cost.** A hedge to a live node that is called away waits until that has answered a peek, which the client looks for every 100 ms.

**The test** is `a_node_that_is_away_gets_no_copy_while_one_that_is_there_may_refuse`, in [writes.rs](../tools/client-core/tests/direct/writes.rs).

## What cannot be known

A write that has been sent to a node which then says nothing is uncertain. Take two runs. In one, the node froze before it read the write. In the other, it stored the write in its own replica first, and will finish it when it wakes.
The client and the other nodes see the same in both, and `TRYAGAIN` would be untrue in the second. So that is the outcome of a plain `SET` whose node dies under it, or has died in the half second that the others need to notice.
A versioned write has the same outcome only if no other copy can succeed, as on a shard that only reads. In that half second a node that is alive may also store a write, since it takes the silent members to be ready.

A plain write is [now sent again too](plain-write-copies.md), which turns most of these into successes.
[`silent_node_leaves_set_in_doubt`](../testing/bugs/mended/silent_node_leaves_set_in_doubt.py) checks that. In its control the write has a version, and succeeds.
