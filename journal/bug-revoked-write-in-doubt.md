# A removed user's write was left in doubt

**Who found it.** Independent testing.

**How it showed.** After `pawl user remove`, that user's proxy answered its next writes with `UNCERTAIN`, one for each node, before it said `NOPERM`.

**What caused it.** A node closed a revoked connection at its first call, and the library must hold a write in doubt if its connection closes.

**How it was fixed.** The node first refuses every operation that it has in hand. A write also peeks before it leaves, so the first call is seldom the write itself.

**What that cost.** Nothing. A write that is still on its way when the node closes the connection is in doubt as before.

**Which test shows it.** `every_write_that_is_on_its_way_at_a_revocation_is_refused_cleanly`, in `enclave/resp/tests/session/direct.rs`.
