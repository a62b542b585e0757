# Dropped disk keys were not flushed

Found by independent testing. strace showed no flush at `--forget-disk-keys`.

**Cause.** Only a new authority or peer key led to one.

**Fix.** A change of disk keys or of the certificate does too.

**Test:** none yet.
