# A node could not start on a disk that failed its flushes

**Found by** independent testing.

**How it showed.** After a planned stop, the only disk that matched read well, and failed every flush. Its node exited at once, so `pawl resume` found no matching disk and pointed to a salvage.

**Cause.** A failed flush of a segment was tolerated at the start, but not one of the state folder, or of the folder that holds its name.

**Fix.** Either now counts as a failed flush of every segment. They are loaded, and nothing is durable until their records have been logged again in new files. The first write to a new file flushes the state folder, and that now fails until the folder's own name has been flushed.

**Cost.** One failed flush of the folder at the start has the whole log written again before the node serves.

**Test.** `a_folder_that_cannot_be_flushed_is_loaded_and_is_not_yet_durable`, in [`failing_disk`](../enclave/disk/tests/log/failing_disk.rs), and [`failing_flush_keeps_node_off`](../testing/bugs/mended/failing_flush_keeps_node_off.py).
