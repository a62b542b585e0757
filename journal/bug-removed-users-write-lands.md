# A revoked password's write could land afterwards

**Who found it.** Independent testing.

**How it showed.** A write reached only one node, which was then cut off. `pawl user remove` or `rotate --finish` succeeded, and the register read as before. Once the network was mended, it changed to the value that the old password wrote.
The write was begun while the password was good, and its sender was told `UNCERTAIN`.

**What caused it.** Members finish any record that they find unsettled, and nothing tells them whose it was. They may not simply drop such a record, since it may be complete.

**What we tried first.** The command ended by opening a new epoch in every shard, as a reset does in one. That ended the write. In `rotate --finish` it failed other users' requests in 6 runs of 6, so it was kept only for `remove`.
Independent testing then showed that a fence around every shard is too much for a command that is given in a hurry, with nodes perhaps unwell.

| During or before `user remove` | What followed |
|---|---|
| One member is catching up over 2 Mbit/s | No read for 48 to 55 s, beside four sound replicas |
| One node's disk is full or hung | It was no witness afterwards, so three later restarts halted its shards |
| Two nodes restart | 16 shards stayed frozen until `pawl resume` |
| Nothing | `/readyz` failed on every node at once for about 2 s |

A halt can end in a salvage, which is worse than the bug, so we undid that.

**How it was fixed.** The command no longer ends such a write, but outwaits it. Every node [clears](../docs/protocol.md#the-end-of-a-revocation) its links, its tasks and its unsettled records, twice. The write may still take effect, but not after the command has succeeded.
A clearing only watches, so it cannot halt a shard. While a node is out of reach, the command shuts the password out as before, says what is left, and exits with 3.

We saw no safe way to do without that node. It cannot tell whether its record is complete, and the others cannot refuse a record that they may have helped to complete, whatever mark it bears. It could forget the record by recovering afresh when it learns of a revocation that it missed.
But that is a restart at a moment that nobody chose, and the shard may need it as a witness just then.

**What that cost.** The command needs every node that is not retired. For a writer it also needs every member to serve, and no node of 0.2.0. With eight nodes under 6,000 requests a second it took 3.2 s, of which 3 s are the lease. It waits 5 s for a node that is missing before it gives up.
A salvage can still revive any record from an old disk. The simulator has no links or lists of users, so only tests on real processes cover the rule.

**Which test shows it.** Those in `tools/cli/tests/processes/clearings.rs`, and the script [`revoked_password_writes_late`](../testing/bugs/mended/revoked_password_writes_late.py). Six mutations take out the marks, the two kinds of dropping, the wait for unsettled records, the second clearing and the last look.

## What is still open

A second running copy of a node can answer for the first. If the first holds the write, and the host resets its links, the command succeeds, and the write lands when that copy is let back.
[`clone_keeps_revoked_write`](../testing/bugs/clone_keeps_revoked_write.py) is expected to show it. In its control the first copy is killed.

To the operator and to every other node, those two runs are the same until the first copy returns. So the command cannot fail in one alone. The members would have to refuse the record when it comes, and cannot tell it from one that is complete.
What is left is a new epoch in every shard, which we tried and undid.

A salvage can revive such a write too, from one old disk among four true ones. [`salvage_revives_revoked_write`](../testing/bugs/salvage_revives_revoked_write.py) is expected to show it. It does not come back from true disks, nor in a resume.
A record on one disk looks just like an acknowledged write whose three other disks were rolled back, and a salvage must keep that. Nor can the revocation outrank it, since the host may have hidden it from every running node.
A mark of each clearing in the log might let a salvage tell that a disk is old. It would change the disk format, and the host can mix old segments with new ones. We have not tried it.
