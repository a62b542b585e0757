# An old password's write can land after its rotation has finished

**Found by** independent testing. It is open. [Another page](bug-removed-users-write-lands.md) has the same bug after `pawl user remove`.

**How it shows.** A write reaches only one node, which is then cut off. `--finish` succeeds, and the register reads as before. Once the network is mended, it changes to the value that the old password wrote.

**The cause.** Members finish any record that they find unsettled, and nothing tells them whose it was. They may not drop it, since it may be complete.

**Why it is open.** Only a new epoch ends such a write, and that leaves in doubt the writes that other users have under way. We tried it, and a rotation under load then failed requests in 6 runs of 6.
A routine rotation must fail none. The old password can begin no write after `--finish`.

**The test.** [`old_password_writes_late`](../testing/bugs/old_password_writes_late.py) is expected to show the write landing. In its control the write has landed before the command.
