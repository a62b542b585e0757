# A node hung up in the reply to a large watch

**Found by** independent testing of release 0.4.1.

**How it showed.** A node's only client watched 1,024 hashes of 16 KB with the cursor `0`, and read at once. Nine commands in ten were cut off.

**The cause.** The reply had no bound. Its buffer grew to 32 MiB, which is a worker's whole budget for slow clients.

**The fix.** An answer ends after 4 MB of values, as a scan's does. The other keys still differ from their cursors, so the next command gets them. Each command begins its reads at another place in its list, so that keys which keep changing cannot fill every part.

**The tests.** `an_answer_ends_at_four_megabytes` in [long_watches.rs](../testing/sim/tests/scripted/long_watches.rs), and [`long_watches_never_answer.py`](../testing/bugs/mended/long_watches_never_answer.py).
