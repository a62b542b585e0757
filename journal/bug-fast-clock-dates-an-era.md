# Fast clocks let a proxy's old connection undo a reset

**Found by** independent testing. [An earlier fix](bug-era-dated-too-early.md) had left it.

**How it showed.** The nodes' clocks ran four times too fast. A connection from just before a reset repeated its mistaken write, and got `OK`.

**The cause.** A proxy asked a node how old each era was, and believed it.

**The fix.** A server numbers its sightings of epochs. A connection has the count from when its listener was last found empty, or for TLS from before the node answered its hello. It writes only in eras that were sighted by then. Nodes give every era the age 0, so older proxies are safe too.

| Option | Verdict |
|---|---|
| Compare times on the server's own clock alone | A clock that stands still or goes back lets an old connection through |
| Count, and learn of an era from the write that it refuses | An idle proxy refuses the first connection after every reset |
| Count, and have proxies poll | A crowd of idle proxies would keep the nodes busy |
| Count, and have nodes tell those that have asked once | Chosen. A proxy asks two nodes, since one may die unnoticed |

**The cost.** A proxy listens only once it has joined, or has tried for up to 1.5 s, since an earlier connection could not write to a shard that had ever been reset. A proxy of release 0.5.0 listens at once, so it may close its first connections once. Without TLS, a node's listener wakes ten times a second. In return, a connection's first write no longer waits for a question to a node.

**A handshake that is held.** Without TLS, the server is given such a connection only after the sighting, with the kernel's measure of its age. We first took that age from the process's clock. Independent testing then undid a reset at a proxy whose own clock ran 1.4 times too fast, which release 0.5.0 had withstood. [The listener](../enclave/resp/src/arrivals.rs) now notes each count by the kernel's clock, so both ends of the comparison are by one clock, and its rate cancels.

**What is left.** That one case still needs the kernel to time the handshake. It does not if it answers with SYN cookies and no timestamps. TLS and Unix sockets need no time at all.

**The tests.** [`fast_clock_lets_old_connection_undo_reset`](../testing/bugs/mended/fast_clock_lets_old_connection_undo_reset.py), [`fast_proxy_dates_held_handshake`](../testing/bugs/mended/fast_proxy_dates_held_handshake.py), and `a_handshake_that_was_held_across_a_reset_is_older_than_that` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
