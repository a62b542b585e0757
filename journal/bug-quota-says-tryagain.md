# With one node at its quota and another down, a write is told only to try again

**Found by** a reading of the code, when [the quota was mended](bug-quota-of-one-node.md). It is open.

**How it shows.** One of five replicas is at its quota, and another is off. A write of a new register gets `TRYAGAIN too few replicas or notaries`, although four answered. Nothing is written, and the client is not told of the quota.

**The cause.** A coordinator says `OOM` only when the members that have said that they lack room leave no write quorum. One that is silent counts as having room, so the write waits for it, and is then refused for want of a quorum.

**Why it is open.** Either reply gives half of the reason. The write needs the quota raised or the other node back, and clients retry `TRYAGAIN` but give up on `OOM`.
Saying `OOM` would thus fail writes for good during a short restart. A reply that names both causes has not been written. The full node's `memory-quota` alarm tells the operator.

**The test.** [`quota_says_tryagain`](../testing/bugs/quota_says_tryagain.py) is expected to show it. In its control both nodes are at their quotas, and the reply is `OOM`.
