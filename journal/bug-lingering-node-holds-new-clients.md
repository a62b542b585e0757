# A stopping node keeps new clients waiting in silence

**Found by** independent testing. It is open.

**How it shows.** Between nodes 100 ms apart, a client that connected after SIGTERM heard nothing for 2.4 s.

**The cause.** Since `78fa2e6b` a node stays until distant peers' writes have ended. It accepts clients meanwhile, and reads nothing from them.

**Untried.** Close the clients' listener when the stop begins.

**The test.** [Its script](patches/lingering_node_holds_new_clients.py) is not in CI.
