# A revoked password's write can land afterwards

**Found by** independent testing. It is open: we built a fix, and undid it.

**How it shows.** A write reaches only one node, which is then cut off. `pawl user remove` or `rotate --finish` succeeds, and the register reads as before. Once the network is mended, it changes to the value that the old password wrote.
The write was begun while the password was good, and its sender was told `UNCERTAIN`. The old password can begin no write after the command.

**The cause.** Members finish any record that they find unsettled, and nothing tells them whose it was. They may not simply drop such a record, since it may be complete.

**What we tried.** The command ended by opening a new epoch in every shard, as a reset does in one. That ended the write. In `rotate --finish` it failed other users' requests in 6 runs of 6, so it was kept only for `remove`.
Independent testing then showed that a fence around every shard is too much for a command that is given in a hurry, with nodes perhaps unwell.

| During or before `user remove` | What followed |
|---|---|
| One member is catching up over 2 Mbit/s | No read for 48 to 55 s, beside four sound replicas |
| One node's disk is full or hung | It was no witness afterwards, so three later restarts halted its shards |
| Two nodes restart | 16 shards stayed frozen until `pawl resume` |
| Nothing | `/readyz` failed on every node at once for about 2 s |

A halt can end in a salvage, which is worse than the bug. What is left to try is a mark of the list of users on each record, by which members could agree to end a write with no fence. That changes the disk's format and the protocol.

**The test.** [`revoked_password_writes_late`](../testing/bugs/revoked_password_writes_late.py) is expected to show the write landing.
