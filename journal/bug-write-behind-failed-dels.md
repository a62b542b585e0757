# A `SET` behind failed `DEL`s replaced a later write

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A proxy was cut off for 4.5 s. A `SET` waited behind four `DEL`s of two keys each, and its caller gave up but kept the shared connection. It ran after 4.8 s, and replaced a later write.

**The cause.** A proxy reads the keys of such a `DEL` first, to learn whether they are all the user's. Those reads have no reply of their own, so their failure was not counted as time behind a failure.

**The fix.** It is counted, and so is that of the read which follows a wrong password.

**The test** is [`write_behind_failed_dels`](../testing/bugs/mended/write_behind_failed_dels.py).
