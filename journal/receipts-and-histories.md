# Receipts, and histories that name their ancestors

Two known wrong answers came from guessing. [An old folder with equally old disks](bug-old-ledger-with-old-disks.md) was taken for a restore wherever the machine knew nothing later. And [dates ranked two histories](dates-of-restores.md), so a restore by a slow clock could lose. Each had been patched several times, with rules about terminals, absent nodes, where the later folder lay, and which side served.

## A restore is asked for

The old rule took missing evidence as permission. The new one needs evidence: a receipt outside the folder, with the last epoch and the stop of each shard.

| Option | Outcome |
|---|---|
| A token for each stop, and a separate record for salvages | Two files and two rules. Not built |
| One digest of the whole ledger | A resume that has opened some shards could not be told from another copy's. Not built |
| Each shard's position, compared for equality | Chosen. A stop and a salvage have one rule, and no number is ranked |
| Allow a salvage from a folder that is *ahead* of the machine | That is the old bug: the machine knows nothing later. Refused |
| Keep the stop in the cluster | It must outlive a rollback of every node |

The ledger and the receipt are two files, so a crash can come between them. The receipt is written before the ledger with both positions, and after it with only the new one, and only then does an order leave. So no crash needs the flag, and no vouch leaves with its stop unspent. Each step that moves a ledger on costs two more flushed files.

A command that sees too few members of some shard signs no new history, since they may be serving elsewhere under a later manifest. A restore used to go on then, with a warning, and a node of the lost history could bring its manifest to the shards that had opened. Now the flag counts only with every shard in sight.

Independent testing found two gaps. Snapshots of a cluster that had never been stopped matched the receipt, so a plain `salvage --yes` brought back a revoked password on the machine that had revoked it. The machine now also notes the last manifest and list that it handed out. And a home that was read-only for a while hid its receipt, which was then never spent. A receipt is now used where it lies.

To hand a receipt over is to move its file, so there is no command for it. `pawl dev` keeps its disks in the folder, and may get a new container each time, so it needs none. It still refuses a folder that this machine knows to be old.

**The cost.** Every script that restores now needs `--accept-old-folder`, as does the resume after a stop by 0.4.1. A refusal of the first kind had been built once before, and taken out because three scripts of independent testing then failed. This time the scripts were changed.

**What is left.** A colleague who resumes with the flag leaves the first machine's receipt unspent, until a command there sees that its folder is old. If the folder and every disk in sight then go back, that machine sees exactly an ordinary resume. Only a witness that no host can roll back could tell.

## No clock ranks two histories

A manifest lists the histories that it replaces, and a node takes no other. An id is drawn after those that it lists, so the relation has no cycle.

[An earlier trial](dates-of-restores.md#waiting-for-the-operator-when-two-histories-meet) of "no fork spreads" was dropped, because nodes that were not restored stayed out for good. Two things differ now.

- The machine remembers the ids that it has seen, and a restore lists them. So on the usual machine, those nodes rejoin by themselves, as before.
- Elsewhere, `resume --accept-old-folder` draws one more id, which lists the histories of the nodes in sight. The order is an ordinary manifest, so nodes have no second rule for it, and pass it on.

Serials, epochs and lists of users are still compared by size within a history. So a node also stays out if its numbers are above the new history's. A clock thus decides only whether a node waits, and never which side wins. The order signs above a node's serial and list. It leaves out a node with later epochs, which the ledger would take for its own, and that node must be emptied.

Lists of users first named no history, so each check went by who held the list. Independent testing got past that twice: by a colleague's folder with a fast clock, and by a restored node that [took the lost list from an unrestored one](../testing/bugs/mended/late_node_carries_lost_users.py). Four checks later, a host could still [put the lost `access.json` beside the restored manifest](../testing/bugs/mended/host_plants_lost_users.py).

A list now names its history and that one's ancestors, and replaces another by the manifests' rule. Holders of two lists of which neither replaces the other have no link. That one check took the place of the four. We had feared that a node would have to go back to a lower list, but it only stays out, as before. The list is signed after the manifest, so that none names a history that a crash has left unsigned. Two lists that an earlier release signed are ranked by their serials alone.

A manifest need not list the last epoch on its node's disk, as independent testing and the seeded chains both showed. After a restore by a slow clock, such a disk made the only folder look old, and the advised flag took up the lost epoch. We found no fact that decides this: a colleague's reset that was cut short looks the same, if three disks have gone back. So the refusal gives both readings, and the flag does not catch up with a mere disk while the folder has the receipt.

A folder never adopts a manifest that does not descend from its own, even with the flag. It did before, if that had the higher serial. A folder from before two histories that are both in sight follows neither.

This removed the test for forks by the log of epochs, the rules on who serves and who has just met a fork, the mark on introductions, the three policies of a command toward forks, and the date that was 30 minutes ahead of the nodes' median.

**What is left.**

- Nodes of a lost history that were never turned off go on serving it to whoever asks them, until they are stopped or handed a history that lists theirs. The earlier trial showed this as nil reads at a paused node. Dates used to end it when the clocks were right and the network was whole. The only rule that ends it without them halts every restore to which one node returns.
- A proxy that outlives a restore keeps a lost membership if that has the higher number, and its reads of that shard fail until it restarts. That takes another machine, whose clock is behind the lost history's last resume, salvage or move. We found this by reading.
- [A half-sent step](dates-of-restores.md#a-step-that-was-never-sent) is a fork *within* one history, and stays open. An abandonment could begin a history of its own. But an old copy that sees only rolled-back nodes could then replace a step that a shard has relied on, which turns a halt into a loss.

## What a node or a command can see

Both limits were read again for any case in which the facts are in sight.

| Case | What is seen | Outcome |
|---|---|---|
| `pawl status` on the machine with the old receipt | That the folder is behind | It used to leave the receipt, since it only looks. It now voids it |
| That machine gives no command until the disks have gone back | Byte for byte, an ordinary resume | A limit |
| A node that was added after the backup runs on | Its peers refuse its key, and nobody called it | It now fetches a refusing peer's manifest, and exits if that replaces its history and lacks it |
| Any other node runs on, and the restore lists its history | A manifest that follows its own | It takes that, as before |
| It answers the restore, with other keys or from a history that the restore will not list | That it runs, and will never join | The restore used to go on. It now refuses, and names the node |
| The restore neither sees it nor lists its history | A rival, exactly as the restored nodes do | A limit. If each side stopped, one returning node would halt a restore |
| It is cut off from the restored nodes, with a quorum of its own | A partition | A limit |

### Why no server can mend the rest

**Nodes that the restore cannot see.** Take a cluster that has moved to other machines. In one run nothing else happens, and it must serve. In the other, somebody restores a backup on the first machines, out of its reach. Its nodes get the same messages in both runs, so they serve in both.
The restore cannot refuse either. It sees silence at the backup's addresses and knows of no others, just as when every later machine has burnt.

**Rivals in reach of each other.** Neither manifest says which restore came last, and only clocks could. So any rule for the nodes treats both sides alike: both serve, or both stop. If both stop, one forgotten node halts the restored cluster, [as it did when we built that](dates-of-restores.md#waiting-for-the-operator-when-two-histories-meet).
To stop only for a rival that serves would spare that case, and we did not build it. It shortens the wrong answers and does not end them, since the two sides need never meet. It would also let a host that has kept old copies halt the restored cluster whenever it likes.
[A later trial](bug-lost-history-serves-beside-restore.md) built it, and it failed.

**An old receipt.** In one run a machine stops the cluster, and later resumes it. In the other, a colleague has meanwhile resumed with `--accept-old-folder`, and the folder and every disk have been put back. The command reads the same receipt, folder and disks in both, and the first must need no flag.
The colleague's flag is the step that nothing records here, which is why the guide has the receipt deleted then.

## Lists from before they named their history

Two such lists go by their serials, as they did in the release that signed them. That brings back no password that 0.4.0 or later revoked, since revocations are signed apart and accumulate whichever list wins. [A test](../tools/plan/tests/plan/users.rs) shows that for two lists of one history, which is what these count as.
Nor does one replace a list that was signed in a later history, and the first resume or salvage begins one before anything serves.

Release 0.2.0 removed a password only by leaving it out. If a second folder or a restore left a higher list that has it, the upgrade takes that for a colleague's later change, which it looks just like. This is from reading the code.

To refuse was considered. Nodes would have to stop taking such lists from one another, and could then not be upgraded one at a time while an earlier release still signs them. A command alone cannot refuse in time, since nodes that are in touch have already ranked the two under the old release.
