# After two restores, a second folder's salvage erased live registers

**Found by** independent testing.

**How it showed.** An older backup was restored, and then a newer one. A folder from between the two caught up, and salvaged five intact disks. Every register that was last written between the backups read nil.

**The cause.** A folder that caught up kept its own list of skipped epochs if the era was the same, and a restore by `resume` keeps the era. Its fence dropped the records of those epochs.

**The fix.** A copy that catches up takes the manifest's [log of epochs](epoch-log.md), and keeps none of its own. A fence drops nothing that the latest epoch in sight opened with.

**The test.** [`second_restore_erases_registers`](../testing/bugs/mended/second_restore_erases_registers.py), and [the seeded chains](seeded-chains.md).
