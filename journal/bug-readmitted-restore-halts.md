# A returning node halted a restore that had begun with `readmit`

**Found by** independent testing.

**How it showed.** Snapshots of a cluster with leases were restored. `resume` advised `readmit`, and a salvage followed. When a node that had not been restored came back, every shard halted.

**The cause.** That node knew of a later generation of leases, which ended every life. A salvage begins a generation above it, but only if no process has been admitted, and `readmit` had admitted them all in the old one.

**The fix.** `readmit` follows the salvage's rule: if every process has restarted, it begins a generation, dated as a restore is.

**The test.** [`readmitted_restore_halts_again`](../testing/bugs/mended/readmitted_restore_halts_again.py).
