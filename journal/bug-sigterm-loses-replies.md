# A node or a proxy that was stopping lost the replies that it had not sent

**Found by** independent testing.

**How it showed.** A client had a pipeline under way over a link of 20 Mbit/s, and sent one more request after its node had been sent SIGTERM. The node made 144 to 150 writes, and only 49 to 65 were answered.

**The cause.** The node counted a reply as sent once the kernel had it. It exited with input unread, so the kernel reset the connection and dropped the rest. The proxy did the same.

**The fix.** Within the same time limit, both now also wait until the kernel has sent everything, and has repaired any loss that it knows of.
They do not wait for the last acknowledgement, which can be 40 ms late. That would leave more requests unread in every restart. So a reply is still lost if the network drops it in the last round trip.

Our first fix also waited for a client whose machine had died long before, and independent testing showed that every other client hung for 2.4 s then. A socket now counts only if its other end has been heard in the last 0.4 s.

That took a live client for a dead one if its socket was full and it read nothing for 0.4 s. Waiting for it would have held up all the others, whose requests were no longer read.
So a stopping server now closes each client as soon as that one is answered, and waits for a full socket like any other.

**The cost.** A client on a narrow link, or one that does not read, can hold up the exit for the whole limit, which is 2.4 s at a node. Its replies are lost after that.

**The tests.** The scripts [`sigterm_loses_replies`](../testing/bugs/mended/sigterm_loses_replies.py), [`dead_client_holds_up_exit`](../testing/bugs/mended/dead_client_holds_up_exit.py) and [`busy_client_loses_replies`](../testing/bugs/mended/busy_client_loses_replies.py).
