# Idle links that a firewall had forgotten failed requests long afterwards

**Found by** independent testing.

**How it showed.** A firewall between the nodes forgot their idle connections, and dropped those packets from then on. Twelve seconds later every node was ready, yet the first write at three of five nodes got `TRYAGAIN` for 3 s, and a reset held its shard for 18 s.

**Cause.** Only the heartbeat's links were probed. Any other was closed once a request had waited on it in vain, or by a keepalive of 300 s.

**Fix.** The kernel probes a link between nodes once it has been idle for five seconds, and closes it after four more without an answer. That also keeps a firewall from forgetting it. A peer that is only paused or busy still answers, since its kernel does.

**Cost.** Each end of an idle link sends one probe every five seconds, and answers one. That has not been measured in a large cluster. A cut of four seconds or more may now close idle links, which are dialled again when they are needed.

**Test.** [`forgotten_links_fail_requests`](../testing/bugs/mended/forgotten_links_fail_requests.py).
