# A revocation on full disks did not outlast a power cut

**Who found it.** Independent testing.

**How it showed.** With every disk full, `pawl user remove` said "revoked for good". After a power cut, a colleague salvaged the five honest disks from an older copy of the operator's folder, and the password wrote again.

**What caused it.** A revocation was confirmed by the nodes' memory alone. A node that could not save the list only warned.

**How it was fixed.** A node's status says whether its manifest and list of users are on its disk. Every confirmation, of a list or of a manifest, waits until a write quorum's replicas say so in each shard, and fails otherwise. The password is refused meanwhile all the same.

We did not wait for every disk, since one that has failed would then keep a leaked password from being called revoked.

**What that cost.** A flush at the nodes. While a shard cannot take writes for lack of disks, `user remove`, `observer`, `retire` and `require-format` exit with 1.

**Which test shows it.** [`full_disks_undo_a_revocation`](../testing/bugs/mended/full_disks_undo_a_revocation.py).

## Old lists on true disks

After a power cut, a host could put back every node's old `state/access.json`. If the salvage was then given from a copy of the folder that was as old, nothing in sight knew of the revocation.

Each segment's header now names the version of the list, and a revocation waits until one does. A salvage or a resume refuses if a log names a later list than its own, and no shard serves.
We did not have the node wait for that list, as it does for a manifest, since no command could then open a cluster that had truly lost it. The cost is a new segment at each change of users, once any password has been revoked.
[`old_lists_undo_a_revocation`](../testing/bugs/mended/old_lists_undo_a_revocation.py) tests it.

A host that also takes every log back to before the revocation has made [an old folder with old disks](bug-old-ledger-with-old-disks.md).
