# A write that the library called refused was stored

**Found by** the simulator, at seed 653259. It is open, and has not been shown on real nodes.

**How it shows.** A plain write through the library ends in `Halted`, which says that nothing was written. A later read returns its value.

**The cause, as far as it is known.** The client asked one node twice for the write's floor, just after that node had restarted. One answer gave the floor, and the write left for that node.
A refusal then came under the same call, and was taken for the write's, although the node went on to store it. The client is meant never to have two such requests at one node.
We have not found out how it came to, or whether real connections allow it.

**What is left to try.** A request for a floor could have a call of its own, so that its reply can never be taken for a write's.

**The test.** `cargo run --release -p pawl-sim -- replay 653259` shows it. `a_write_that_is_called_refused_is_never_stored` in `testing/sim/tests/seeds.rs` plays that seed, and is expected to fail.
