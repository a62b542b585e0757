# Any user could abort every node with one frame

**Found by** independent testing.

**How it showed.** A reader sent `PAWL.DIRECT 3`, and then a call for the list of epochs that named a shard which did not exist. The node aborted on an index that was out of bounds.
Sent to all five nodes, that halted every shard until a salvage. Release 0.2.0 has no such call.

**The cause.** Each kind of call had its own check of the shard. This one needs no shard, so it had none, but every call is compared with its shard's membership.
The fuzz target sent such calls, but its stand-in for a node gave a membership for any shard.

**The fix.** The shard is checked once, for every call. The stand-in now fails wherever it is given a shard that does not exist.

**The cost.** None.

**The test.** `a_call_that_no_client_should_make_closes_the_connection` in [direct.rs](../enclave/resp/tests/session/direct.rs), and the fuzz target `calls`.
