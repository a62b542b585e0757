# The requests that a crowd is still refused

**Found by** runs of the narrowed crowd and its simulator. These are open. No answer was wrong.
Each row has a test in `refusals` of [crowd.rs](../testing/sim/tests/crowd.rs) that is expected to fail. The stall and the 1.4 times the load no longer fail, since [reads go through one node](one-node-reads.md). Each figure is one simulated run, at 15,000 requests a second unless it says otherwise.

| Case | Failed | Cause |
|---|---|---|
| No packet leaves for 0.5 s | 137, within 2 s | The requests that were held up, and their hedges, look like a surge and are shed |
| Machines lose up to 35% of their time | 16 in 8 s | The same |
| A zone is lost when the nodes have 4,300 packets a second | Up to 1,061 a second | The others lack the packets for its share |
| A deploy of 1,000 clients on one core | Up to 714 a second | Replies wait for their clients past the deadline |
| With leases, 1.4 times the load | Up to 2,953 a second | Bare acknowledgements, as below |
| With leases, every packet takes 50 ms longer | Up to 4,727 a second | Mostly the same |
| With leases, 40,000 clients | Up to 623 a second | Without leases the busiest link is already 90% full. The checks take packets, and clients hedge the replies that wait for one |

The first four causes follow from the cases and [earlier traces](page-window.md), and we did not isolate them again.

## With leases

[Checks are rarer under pressure](bug-lease-checks-fill-links.md), so a reply waits longer for one. After 40 ms, TCP acknowledges the request in a packet of its own. A peek then takes two packets, which lengthens the queue that the check waits in.
With that delay set to 400 ms in the simulator, nothing failed at 1.4 times the load or in a deploy, and a quarter as many failed on the slower network.

**A flood of 40,000 clients then outlasts its cause by far.** After 2 s of eight times the load, almost nothing was served for 11 s, and a third of the requests still failed after 24 s. After three times the load, the last failed in the twelfth second.
CI plays that flood only without leases. The simulated queues are first in, first out, where a real node asks the kernel to send its probes first. We have not run it on real nodes.

[Clients that wait 25 ms longer before they hedge](patches/patience-for-checks.patch), while any node is busy, roughly halved the failures in three of those cases and ended none. There was no time to test that, and it was not kept.
A check that took fewer packets, such as one that a node makes on behalf of others, would change the protocol. It was not tried.
