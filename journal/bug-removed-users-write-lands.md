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

**How it was fixed.** The command no longer ends such a write, but outwaits it. Every node [clears](../docs/protocol/keys.md#writes-that-are-still-under-way) its links, its tasks and its unsettled records, twice. The write may still take effect, but not after the command has succeeded.
A clearing only watches, so it cannot halt a shard. While a node is out of reach, the command shuts the password out as before, says what is left, and exits with 3.

We saw no safe way to do without that node. It cannot tell whether its record is complete, and the others cannot refuse a record that they may have helped to complete, whatever mark it bears. It could forget the record by recovering afresh when it learns of a revocation that it missed.
But that is a restart at a moment that nobody chose, and the shard may need it as a witness just then.

**What that cost.** The command needs every node that is not retired. For a writer it also needs every member to serve, and no node of 0.2.0. With eight nodes under 6,000 requests a second it took 3.2 s, of which 3 s are the lease. It waits 5 s for a node that is missing before it gives up.
A salvage can still revive any record from an old disk. The simulator has no links or lists of users, so only tests on real processes cover the rule.

**Which test shows it.** Those in `tools/cli/tests/processes/drains.rs`, and the script [`revoked_password_writes_late`](../testing/bugs/mended/revoked_password_writes_late.py). Six mutations take out the marks, the two kinds of dropping, the wait for unsettled records, the second clearing and the last look.

## What is still open

With `--trust-single-copies`, a second running copy of a node can answer for the first. If the first holds the write, and the host resets its links, the command succeeds, and the write lands when that copy is let back.
[`clone_keeps_revoked_write`](../testing/bugs/clone_keeps_revoked_write.py) is expected to show it. In its control the first copy is killed.

To the operator and to every other node, those two runs are the same until the first copy returns. So the command cannot fail in one alone. The members would have to refuse the record when it comes, and cannot tell it from one that is complete.
What is left is a new epoch in every shard, which we tried and undid.

That argument holds only with `--trust-single-copies`, where the operator has said that no second copy runs. A clone-safe shard can tell the two runs apart, by its rolls. And a member may always refuse a store, so long as somebody can still finish the record.

| Option, for clone-safe shards | Verdict |
|---|---|
| Each store names its sender's life | Bytes on every write, and a coordinator need not be a member |
| The ghost drops the record when it learns of the revocation | Its stores leave before the new list arrives |
| Members refuse the store, and copy from its sender, since pages carry rolls already | Built. No message changes. A write that is under way as its password is revoked may end `UNCERTAIN`, and is finished by the next sweep |

At first a member took only the very tag that it had copied. On real nodes the revocation then never ended: each try to finish the record was outbid, and its rewrite had a new tag.
A scripted run shows the write landing without this rule. On real processes, one try of the script above in a clone-safe cluster did not show it even before the rule: the first copy must store before it hears of the second.

A salvage can revive such a write too, from one old disk among four true ones. [`salvage_revives_revoked_write`](../testing/bugs/mended/salvage_revives_revoked_write.py) showed it. A salvage now [lists such a write and asks](lasting-revocations.md). It does not come back from true disks, nor in a resume.

**No rule in the salvage can mend that.** Take two runs in which a user is removed.

| | The write is revoked | The write is acknowledged |
|---|---|---|
| Before the removal | The old password's write reaches node 4 alone. The host keeps that disk, and restarts the node with an earlier one | Node 4 restarts |
| After it | Nothing is written | Node 4 restarts again, with the earlier disk, and recovers. Another user writes the same version and value, which only node 0 misses |
| The salvage is given | The disk that was kept, and four true ones | The true disks of nodes 0 and 4, and three from before the write |

A versioned write makes the same record whoever sends it, and when. So the five logs hold the same entries in both runs, and the ledger and the list of users are the same. The second run is within the static bound, so the salvage must keep the record.
It then keeps it in the first. Nor can the revocation outrank the record or list it, since no running node has seen it, or knows its key.
`a_salvage_cannot_tell_a_dropped_record_from_an_acknowledged_one`, in [mistaken_salvages.rs](../testing/sim/tests/scripted/mistaken_salvages.rs), makes both sets of disks and compares them.

**So a fix must have each revocation change what is on the disks.** We worked through four ways, and have built none.

| Way | What stands against it |
|---|---|
| A new epoch, and a salvage that drops older records which only old disks have | The fence halted shards, as above. Nor does a disk show its epoch unless it has been written since |
| A mark of each clearing in the log, and a salvage that leaves out disks without it | It is unsound. The host can put the old frame beside the new mark, and drop the entry that replaced it. Every record that was written before the clearing looks the same |
| That mark with a fingerprint of what the log held, kept up through compaction | It would be sound, but a log would have to prove itself whole. One damaged frame would then cost a salvage all the older records of that disk, where it now costs only its own |
| Each revocation has every node write its whole log anew, and a salvage ignores older segments | It would be sound. But the command would wait for every disk, and fail on a full one. A recovery would have to log again what it took from an older segment. And a restore from earlier backups would find nothing, unless it waived the rule |

The last two show that a fix is not impossible. Both have a salvage discard records that may be the last copies of acknowledged writes, once it is past the static bound.
