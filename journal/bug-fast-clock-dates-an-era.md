# Fast clocks let a proxy's old connection undo a reset

**Found by** independent testing. [An earlier fix](bug-era-dated-too-early.md) had left it.

**How it showed.** The nodes' clocks ran four times too fast. A connection from just before a reset repeated its mistaken write, and got `OK`.

**The cause.** A proxy asked a node how old each era was, and believed it.

**The fix.** A server numbers its sightings of epochs. A connection has the count from when its listener was last found empty, or for TLS from before the node answered its hello. It writes only in eras that were sighted by then. The server's own clock can only make a connection older, which is needed for a handshake that the network has held. Nodes give every era the age 0, so older proxies are safe too.

| Option | Verdict |
|---|---|
| Compare times on the server's own clock alone | A clock that stands still or goes back lets an old connection through |
| Count, and learn of an era from the write that it refuses | An idle proxy refuses the first connection after every reset |
| Count, and have proxies poll | A crowd of idle proxies would keep the nodes busy |
| Count, and have nodes tell those that have asked once | Chosen. A proxy asks two nodes, since one may die unnoticed |

**The cost.** A proxy listens only once it has joined, or has tried for up to 1.5 s, since an earlier connection could not write to a shard that had ever been reset. A proxy of release 0.5.0 listens at once, so it may close its first connections once. Without TLS, a node's listener wakes ten times a second. In return, a connection's first write no longer waits for a question to a node.

**What is left.** Without TLS, a handshake that the network holds across a reset is dated by the kernel's measure of its delay. No count can show that.

**The tests.** [`fast_clock_lets_old_connection_undo_reset`](../testing/bugs/mended/fast_clock_lets_old_connection_undo_reset.py), and `no_clock_makes_a_connection_newer_than_a_reset` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
