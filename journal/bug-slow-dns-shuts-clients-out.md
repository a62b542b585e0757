# One dead name server shut the library and the proxy out

**Found by** independent testing.

**How it showed.** The nodes had host names, and the first of a client's two name servers was dead, so each lookup took 5 s. `pawl get` failed, a new proxy never joined, and a running one never got back a connection that it had lost. `redis-cli` was served.

**The cause.** The client counted the lookup in the 1.5 s that it gives a TCP connection, and each dial began a new lookup.
Nodes and the operator's commands did not. But once a slow lookup had used up a command's first poll, it went on as soon as write quorums had answered, so `pawl status` called a running node unreachable.

**The fix.** The client leaves a lookup to the resolver's own timeouts. Each address that it finds then has 1.5 s of its own, IPv4 first, within the handshake's 5 s. After a late first answer, a command waits a second for the next, as it does in a poll.

**The cost.** A command whose first answers come late takes up to a second longer if a node is silent.

No address is remembered, since a node's machine may move, so every new connection still waits for its lookup. A client whose nodes all restart within that time is without them for as long.
In one run with the nodes' own first name server dead, a restarted node was ready after 12 s.

**The test.** [`slow_dns_shuts_clients_out`](../testing/bugs/mended/slow_dns_shuts_clients_out.py).
