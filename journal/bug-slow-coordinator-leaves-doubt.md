# A slow coordinator stored writes that it had no time to finish

**Found by** independent testing, after a bulk load at full size left 98,847 writes `UNCERTAIN` with no fault.

**How it showed.** Nine nodes took a bulk load, and one had an outgoing link of 10 Mbit/s. It left 2,764 to 6,422 of the 180,000 writes in doubt.

**The cause.** Each worker admitted 512 writes however slow it was, and a write could begin its store right up to its deadline. The flood also broke the node's links, and a write that had stored then gave up after 0.4 s.

**The fix** and its cost are in [time to store](time-to-store.md).

**The tests** are in [admission.rs](../enclave/core/tests/coordinator/admission.rs), and [`slow_coordinator_leaves_bulk_writes_uncertain`](../testing/bugs/mended/slow_coordinator_leaves_bulk_writes_uncertain.py).
