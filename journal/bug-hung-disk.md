# A hung disk that raised no alarm, and silenced its node

**Found by** independent testing, and for the loader a reading of the code.

**How it showed.** With one node's flushes hanging, `pawl status --can-stop` cleared another node, and writes stopped. After a change of users, the node with the hung disk also stopped answering its peers, so it was no witness.

**Cause.** A disk counted as failing only after an error. And the status loop saved the list of users itself, with two flushes. It could also wait for the loader, which held replicas' locks at a low priority.

**Fix.** A write that has taken two seconds counts as failing until it ends. An idle writer writes and flushes a file with no name once a second, so an idle disk is judged too. A load that makes no progress for ten seconds raises the same alarm.
The list of users is saved by a thread of its own. The loader fills caches of its own, and hands each to its replica when it is done.

**Cost.** An idle node makes one small flush a second. A replica reports no registers until it has loaded them all.

**Test.** `a_disk_that_hangs_is_failing_until_it_answers` and `an_idle_disk_is_found_to_fail_and_to_work_again` in `enclave/disk/tests/log/failing_disk.rs`, and `a_load_is_timed_while_it_waits_for_the_disk_and_not_after_it_has_ended`.
The silence shows only with a disk whose flushes hang, in [`hung_disk_silences_node`](../testing/bugs/mended/hung_disk_silences_node.py).
A node whose load hangs must still answer the operator in [`hung_read_blocks_resume`](../testing/bugs/mended/hung_read_blocks_resume.py).
