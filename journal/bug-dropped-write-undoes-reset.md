# A dropped call of the library undid a reset

**Found by** independent testing.

**How it showed.** A program dropped the future of a versioned write while the network held it. The operator then reset the register, and a later version was acknowledged. The held write put the mistake back.

**The cause.** The library looked for a dropped call only when an offer came. A versioned write gets an epoch instead, and took up the one that the reset had opened. A busy client could also guess a new epoch for a write that was still in its queue. An erasure and a salvage open an epoch in the same way.

**The fix.** A write carries its [caller](../tools/client-core/src/caller.rs), who is asked before every copy leaves, whatever has led to that copy. One that has left may still finish. Dropping the result of `Client::begin` now calls a write off too.

**The cost.** None that we know of. A program that began writes with `begin` and never awaited them must now keep them.

**The tests.** [`dropped_write_undoes_reset`](../testing/bugs/mended/dropped_write_undoes_reset.py), also with `--round-trip=40`. `nor_is_an_epoch_taken_up` and its neighbours in [writes.rs](../tools/client-core/tests/direct/writes.rs) have mutations.
