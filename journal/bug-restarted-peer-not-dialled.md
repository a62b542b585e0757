# A fast rolling restart failed writes at nodes that stayed up

**Found by** playing `pawl chaos rolling-restart` again and again, at six times its rate. One play in 229 failed three writes.

**How it showed.** With five nodes, four were restarted in turn as soon as `--can-stop` allowed, which was every 39 ms. Of 1,367 writes at the fifth, 84 ended `UNCERTAIN` and 2 were refused.

**The cause.** After a dial had failed, each of a node's loops waited 100 ms before the next. Only the status loop cut that short when the peer called. So `pawl status` saw every link whole, while the write loop still left out one peer as the next went down.

**The fix.** When a peer's dial comes through to any loop, every loop may dial it at once.

**The cost.** A peer that can call but cannot be called is dialled once more for each of its calls.

**The test.** The script [`restarted_peer_not_dialled`](../testing/bugs/mended/restarted_peer_not_dialled.py).

## What is still open

In eight runs of 300 restarts, 48 to 80 ms apart, seven writes of 138,000 still ended `UNCERTAIN`, all in one run. We have not traced those. A write's store counts only until that member restarts, and its retries slow to one in 100 ms,
so we think that it can chase the restarts until it is given up. [`fast_restarts_fail_a_write`](../testing/bugs/fast_restarts_fail_a_write.py) is expected to show it.

With 90 ms between the writer's node and its peers, 275 of 800 writes failed, against none of 25,765 without. So the script has that delay.
It fits the chase, and also a second cause: `--can-stop` may say yes before the write loop has finished its handshake with the node that came back. We have not told the two apart.
