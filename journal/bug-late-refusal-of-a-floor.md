# In the simulator, a write that the library called refused was stored

**Found by** the simulator, at seed 653259. The mistake was in the simulator's connections, and the library does not have it.

**How it showed.** A plain write through the library ended in `Halted`, which says that nothing was written. A later read returned its value.

**The cause.** A simulated client found two broken connections in one step. The loss of the first made it ask the second node for the write's floor. It then heard that the second had broken too, connected again, and asked again.
The simulator sent the calls of a step only at its end, so both went by the new connection. One answer gave the floor, and the other was taken for the outcome of the write.
The library puts each call into its connection's own buffer as it is made, and drops that buffer with the connection.

**The fix.** The simulator drops what was meant for a connection that has broken. The rule is now stated on `Calls`. It cost nothing.

**The tests.** The simulator now fails as soon as a node has two requests under one call, which is what the client must never do. Without the fix, that happens within the first ten seeds.
`a_call_for_a_connection_that_failed_is_not_sent_on_the_next`, in [link.rs](../tools/client/src/link.rs), holds the library to the same rule.
