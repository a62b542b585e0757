# With the documented settings, two cluster clients still sent a write again

**Found by** independent testing, in two ways.

**How it showed.** A node died under a redis-py pipeline. The library sent the whole pipeline again, even the `SET` whose `OK` it had read, and that replaced a later write.
ioredis sent a `SET` again after its reply was lost, and handed the program the second copy's refusal, "nothing was written", though the first was in force.

**The cause.** Each library has a second way of sending again in cluster mode, which our settings left on. Our test of them ran only in plain mode. [No server can tell](bug-resent-set.md) such a copy from a new write.

**The fix.** [The settings](../docs/clients.md#libraries) turn those off too. ioredis used the same path to fetch a new slot map, so it is now told to fetch one when it loses a node.

**The cost.** The commands that were under way at a node that dies fail, reads included, and the program must send them again. With a silent node, redis-py's pipelines took 4.1 s to reach every shard again, where single commands take 3.1 s.

**The test.** `test_with_the_documented_settings_a_client_does_not_resend` in [test_resending.py](../testing/clients/test_resending.py), which now runs in both modes.
