# A SET that a stock client sends again brings back an old value

**Found by** a reading of the code. It is not fixed, and this page shows why no server can fix it.

**How it shows.** A client sets a key to 7, and the reply is lost. Another sets it to 8. The first client's library reconnects and sends its `SET` again, and 7 is back.

**Why no fix is possible.** Take two runs. In the first, that is what happens. In the second, the reply arrives, the connection then breaks, and later the program sets the key to 7 once more, on purpose.
The servers receive the same bytes at the same times in both, and send the same. A `SET` has no identifier, and a client does not say which replies it has read. Nor does TCP tell: the reply may be lost after the
client's kernel has acknowledged it. In the second run the write must take effect if it is acknowledged, and refusing it would forbid ever putting a value back. So it takes effect in the first run too.

**What helps.** The writer has to say which write this is. `PAWL.SET` does, and a register that has a version refuses every plain write. The [documented settings](../docs/clients.md#libraries) stop a client from sending again, [also in cluster mode](bug-cluster-clients-resend.md).
A copy that is only [held up](bug-held-write-undoes-reset.md) is another matter, and is refused.

**The test.** [test_resending.py](../testing/clients/test_resending.py) shows the old value coming back, and both remedies. Its `test_a_resent_set_does_not_bring_back_the_retired_key` is expected to fail.
