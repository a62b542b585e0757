# Dropped disk keys were not flushed

Found by independent testing. strace showed no flush at `--forget-disk-keys`.

**Cause.** Only a new authority or peer key led to one.

**Fix.** A change of disk keys or of the certificate does too.

**Test:** `test_a_node_flushes_its_keys_at_each_step_of_a_rotation`.
