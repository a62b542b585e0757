# A revocation on full disks did not outlast a power cut

**Who found it.** Independent testing.

**How it showed.** With every disk full, `pawl user remove` said "revoked for good". After a power cut, a colleague salvaged the five honest disks from an older copy of the operator's folder, and the password wrote again.

**What caused it.** A revocation was confirmed by the nodes' memory alone. A node that could not save the list only warned.

**How it was fixed.** A node's status says whether its manifest and list of users are on its disk. Every confirmation, of a list or of a manifest, waits until a write quorum's replicas say so in each shard, and fails otherwise. The password is refused meanwhile all the same.

We did not wait for every disk, since one that has failed would then keep a leaked password from being called revoked.

**What that cost.** A flush at the nodes. While a shard cannot take writes for lack of disks, `user remove`, `observer`, `retire` and `require-format` exit with 1.

**Which test shows it.** [`full_disks_undo_a_revocation`](../testing/bugs/mended/full_disks_undo_a_revocation.py).

## What is still open

After a power cut, a host can put back every node's old `state/access.json`. If the salvage is then given from a copy of the folder that is as old, nothing in sight knows of the revocation. A revocation changes no other file, so unless something was written since, that is the very state from before it.
If something was, the log could tell, had it named the list that it was written under, as it names the manifest. That was not built. [`old_lists_undo_a_revocation`](../testing/bugs/old_lists_undo_a_revocation.py) is expected to show it.
