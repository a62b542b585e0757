# A revoked login's long request was called too large

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** After a revocation, a watch of 150 keys got `ERR request too large`, so its client did not know to log in again.

**The cause.** A revoked connection has a stranger's limit of 5 KiB, and got a stranger's message.

**The fix.** It keeps that limit, and is told `NOAUTH`.

**The test** is [`revoked_long_watch_is_told_too_large`](../testing/bugs/mended/revoked_long_watch_is_told_too_large.py).
