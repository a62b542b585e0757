# With the manual's settings, two clients sent a write late

**Found by** independent testing.

**How it showed.** A program with node-redis wrote while its node restarted. Its deadline passed, so it made a new client and wrote a later value. The first client then connected again, and sent its queue. And Jedis's cluster client sent a `SET` again after a lost reply, over a later one.

**The cause.** The manual left node-redis's offline queue on, and did not say to destroy the old client. It gave Jedis no limit on attempts. No server can see either.

**The fix.** The manual now gives `disableOfflineQueue`, `destroy()` and `maxAttempts(1)`. It turns ioredis's offline queue off too, since the cluster client can keep a command there for as long as the nodes are away. That costs a program an error, where a command used to wait for the next connection.

**The tests.** [`test_late_sends.py`](../testing/clients/test_late_sends.py) takes the nodes away from each tested library, plain and cluster, and checks that a write which has failed is never sent. With the old settings, node-redis failed all four of its cases, and the other five libraries passed. ioredis's cluster client began to hang in its queue once it had [one primary](bug-ioredis-read-overtakes.md). [`node_redis_sends_after_deadline`](../testing/bugs/mended/node_redis_sends_after_deadline.py) follows the manual itself. The tests have no Jedis, so its setting was tried once, with 7.5.3.
