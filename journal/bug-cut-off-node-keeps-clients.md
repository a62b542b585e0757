# A node can miss that it is cut off, and keep its clients

**Found by** a reading of the code. It is open.

**How it shows.** A node's connections to its peers are reset, or it is cut off together with a node of another rack. It refuses every write, but keeps its stock clients, answers `PING` and passes `/readyz`. So neither a cluster client nor a load balancer leaves it.
A silent cut of one node has been missed too, when it came just after another was mended and probably before all the links were back.

**The cause.** A node [concludes that it is cut off](stock-clients.md#who-is-cut-off) only when all the nodes outside its rack are absent, and most fell silent together. `/readyz` asks only whether the node's own replicas and notaries serve.

**Why it is open.** To the node, such a cut looks like the death of the others, and then its clients have nowhere better to go. The library and the proxy choose their nodes for themselves.

**The test.** [`cut_off_node_keeps_clients`](../testing/bugs/cut_off_node_keeps_clients.py) is expected to show it with both cuts. In its control the cut is silent and leaves the node alone, and the node sends its clients away.
