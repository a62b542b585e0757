# A stopping node kept new clients waiting in silence

**Found by** independent testing. No release had it.

**How it shows.** Between nodes 100 ms apart, a client that connected after SIGTERM heard nothing for 2.4 s.

**The cause.** Since `78fa2e6b` a node stays until distant peers' writes have ended. It accepts clients meanwhile, and reads nothing from them.

**The fix.** The clients' port closes when the stop begins, as the proxy's does. A worker also closes a client that reaches it after that.

**The test** is [`lingering_node_holds_new_clients`](../testing/bugs/mended/lingering_node_holds_new_clients.py).
