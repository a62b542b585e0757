# A caught write of the empty key kept new clients out

**Found by** independent testing.

**How it showed.** Two or three of five nodes died while a program was writing the empty key, as one with an unset variable may. Stock clients went on reading other registers. But no new proxy, library client or `pawl get` was let in, for any shard.

**The cause.** A node reads by a quorum before it lets such a client in, to hear of any revocation. It read the empty key, which is a register like any other, and [a caught write](bug-caught-write.md) leaves its register unreadable.

**The fix.** At first it read a fixed key that no program writes by accident. A user whose prefixes covered that could still write it on purpose, and without leases every peek had come to wait for such a read.
So each process now draws a key of 16 random bytes, which only its peers see.

**The cost.** The read's messages are 16 bytes longer.

**The test.** `a_client_is_let_in_although_a_write_of_the_empty_key_has_been_caught` in [direct.rs](../enclave/resp/tests/session/direct.rs).
