# A key stayed barred on a busy connection, and was freed too soon on a slow one

**Found by** independent testing.

**How it showed.** 500 callers shared one ioredis connection, and one write failed. Its key was still refused 15 s after the fault. And over 10 Mbit/s, a cluster pipeline's last read ran ahead of its first write, and returned the retired version.

**The cause.** A [bar](bug-pipeline-runs-ahead.md) ended when the input was empty. A busy connection's never is, and a slow one's is between any two packets.

**The fix.** A bar ends at a place in the input: the end of what had arrived when the refusal left, including what was still in the socket. The suspicion of writes after a stall ends in the same way. The place is not fixed while the client is seen to be in midstream: its input stops inside a command or a TLS record, or 32 KB wait in the socket.

No rule can be exact. A pipeline that pauses between two commands is, byte for byte, a client that has read the error. And one that never ends looks like a saturated shared connection, so the place is fixed after 2.8 s in any case.

**The cost.** A connection that is always in midstream has the key barred for 2.8 s, and gets its replies only every 50 ms meanwhile. With TLS the socket's bytes overstate the commands in it, so a busy connection's bar can reach a little too far. A connection with a bar makes one more system call for each turn.

**The test.** `a_bar_ends_with_what_had_arrived_although_the_input_is_never_empty` and the two after it in [ordering.rs](../enclave/resp/tests/session/ordering.rs).

**What is still open.** [`paused_pipeline_reads_ahead`](../testing/bugs/paused_pipeline_reads_ahead.py) is expected to show a pipeline that pauses until its write has been refused, and whose read is then run. In its control the pipeline is sent in one piece, and the read is refused too.
