# A salvage went ahead on disks that its ledger proved old

**Found by** independent testing.

**How it showed.** All five disks went back to before a resume. The report said that its assumption could not be checked, and `salvage --yes` served a retired version.

**The cause.** The only proof that it looked for was a stop that no disk matched, and that only printed a warning.

**The fix.** The log names the nodes that were absent from each epoch's opening. A salvage refuses without `--accept-loss` if no read quorum is left without the disks that are blank, damaged or older than an epoch that they opened. Old disks of the last epoch [cannot be told](bug-mistaken-salvage-outranks.md#what-cannot-be-mended).

**The test.** [`old_disks_undo_an_erasure`](../testing/bugs/mended/old_disks_undo_an_erasure.py), and `scripted/objections.rs`.
