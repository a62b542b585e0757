# Four shards that were down left no room for the others

**Found by** a reading of the code.

**How it showed.** In a test, 32,768 requests waited for four shards that did not answer. The coordinator then refused every request of a fifth.

**The cause.** A shard could take a quarter of the coordinator's slots, whatever the others had taken.

**The fix.** A shard may also hold no more slots than are left free, as a port may in the shared buffer of a switch. Four that are down leave a fifth of the slots, and sixty leave over 500.
And a node now [refuses at once](bug-cut-off-node-keeps-clients.md) the requests of any shard whose members it has lost, so those take no slot.
The library had the same mistake, with no limit for one shard at all, and has the same rule now.

**The cost.** In an overload of many shards, a coordinator begins to refuse a little before it is full. One thread of a client can have 32,768 requests of one shard under way, and not 65,536.

**The tests** are `several_shards_that_are_down_leave_room_for_another`, in `enclave/core/tests/coordinator/limits.rs`, and `a_shard_that_is_down_leaves_room_for_another`, in `tools/client-core/tests/direct/room.rs`.
