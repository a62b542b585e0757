# With one node at its quota and another off, the library's writes were uncertain

**Found by** independent testing.

**How it showed.** Each `PAWL.SET` of a new register through the proxy ended `UNCERTAIN` after 1.8 s, though none was stored. The waiting writes also crowded out those that needed no memory.

**Cause.** A member that had said that it lacked room still counted as one that might store. So the write was never hopeless, and [its `OOM`](bug-quota-says-tryagain.md) came at the deadline, when the client's own had passed.

**Fix.** Such a member no longer counts, so the write is refused after 0.4 s, like any other whose quorum is known to be gone.

**Cost.** Such a write no longer outlasts another node's restart of between 0.4 and 1.8 s.

**Test.** `a_write_that_lacks_room_at_one_member_does_not_wait_long_for_another_that_is_gone` in [writes.rs](../enclave/core/tests/coordinator/writes.rs).
