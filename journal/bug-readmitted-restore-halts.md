# A returning node halted a restore that had begun with `readmit`

**Found by** independent testing.

**How it showed.** Snapshots of a cluster with leases were restored. `resume` advised `readmit`, and a salvage followed. When a node that had not been restored came back, every shard halted.

**The cause.** That node knew of a later generation of leases, which ended every life. A salvage begins a generation above it, but only if no process has been admitted, and `readmit` had admitted them all in the old one.

**The fix.** `readmit` follows the salvage's rule: if every process has restarted, it begins a generation, dated as a restore is.
A salvage that lacks a write quorum of some shard cannot, since that might end the lives which remember it. So a node now also forgets a later generation when it takes up the restored manifest, and its peers take no votes from it before then.

**The test.** [`readmitted_restore_halts_again`](../testing/bugs/mended/readmitted_restore_halts_again.py) and [`restore_in_two_parts_halts_again`](../testing/bugs/mended/restore_in_two_parts_halts_again.py).
