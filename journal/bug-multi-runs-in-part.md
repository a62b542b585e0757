# A refused transaction wrote some of its keys

**Found by** independent testing, twice.

**How it showed.** redis-py's default pipeline of `SET a`, a long `MGET` and `SET b` raised an error, and wrote `b`. So did any transaction with a read in it that was sent one command at a time.

**The cause.** A read that arrived by itself was taken to show a client that had read the refusal, and ended the block. A long command arrives by itself too.

**The fix.** Only `EXEC`, `DISCARD` and `RESET` end the block. We do not close the connection instead, since a client that reconnects would send the rest on the new one.

**The cost.** A client that sends `MULTI` and never ends it cannot write on that connection. The error tells it to send `DISCARD`.

**The test.** `a_read_that_comes_alone_does_not_end_a_transaction`, in [commands.rs](../enclave/resp/tests/session/commands.rs).
