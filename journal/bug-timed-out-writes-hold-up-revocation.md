# After an overload, `pawl user remove` failed for minutes

**Found by** independent testing.

**How it showed.** About 8,000 writes of 16 KB had ended `UNCERTAIN`. A minute later, with every node up and idle, the command still exited with 3.

**The cause.** A revocation waits for every unsettled record, since a shared round names only its last writer. The sweep took 64 KiB a second, and had 8 KiB under way, so as not to fill a narrow link.

**The fix.** The sweep takes all the records that it finds. Its window doubles, up to 4 MiB, while a round takes less than 25 ms longer than the shortest. It halves when a round takes 50 ms longer. Each node takes the records in a random order, or one would catch up with another and both would bid for the same ones.

With one threshold of 50 ms for both, a modelled narrow link got a queue of 211 ms, since a round shows the window before the last.

**The cost.** For a moment after an overload the sweep competes with clients.

**The tests.** [`timed_out_writes_hold_up_revocation`](../testing/bugs/mended/timed_out_writes_hold_up_revocation.py) demands that the first try succeeds. The tests in [sweep.rs](../enclave/node/src/status_loop/sweep.rs) play a wide link and narrow ones.
