# A killed client's write replaced a later one

**Found by** independent testing, in two forms.

**How it showed.** A program sent `SET key old` to its proxy, whose packets were being held, and was killed 0.2 s later. A standby wrote `new` and read it back. When the network returned, the key held `old`. The same happened at a node, with every kind of write. And a `SET NX` whose connection had been reset took its lock after its repeat had been told that another held it.

**The cause.** A write was called off only if its connection had been busy for a second. An earlier close was taken for a half-close, even if it was a reset or the close of a Unix socket, which cannot be one. Node and proxy each had their own copy of that rule.

**The fix.** [`HangUp::calls_off`](../enclave/resp/src/hang_up.rs) says which writes each kind of close ends, for both. The session refuses those that have not begun, and the server calls off the rest. [The choices](closes-and-half-closes.md) have their own page.

**The cost.** Over TCP, `printf 'SET a 1\r\n' | nc -N` now gets `TRYAGAIN`, unless the write has its tag before the close arrives.

**The tests.** The scripts [`killed_clients_write_replaces_later_one`](../testing/bugs/mended/killed_clients_write_replaces_later_one.py), [`reset_condition_outlives_its_repeat`](../testing/bugs/mended/reset_condition_outlives_its_repeat.py) and [`closed_write_at_node_replaces_later_one`](../testing/bugs/mended/closed_write_at_node_replaces_later_one.py). With release 0.5.0, the last loses the later write in all of its 15 cases. [`hang_ups.rs`](../enclave/resp/tests/session/hang_ups.rs) and two tests of half-closes in [`late_writes.rs`](../tools/cli/tests/processes/late_writes.rs) have the rule itself.
