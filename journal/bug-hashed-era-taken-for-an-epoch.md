# An upgraded ledger took a hash for an epoch

**Found by** independent testing.

**How it showed.** After an upgrade from `3fe51b93`, `salvage --redo` deleted what it should have brought back. A folder that had caught up undid deletes in every later salvage.

**The cause.** That release named an era by a hash with its top bit set. Release 0.4 stored it among the epochs of salvages, where it outranked every later one.

**The fix.** `legacy/epochs.rs` reads such an era as the last counted epoch. It makes [a log](epoch-log.md) of an old ledger's fields, and leaves out each range that ends in a hash, so a ledger that was already spoilt is mended as it is read.

**The test.** `stored::a_ledger_that_an_upgrade_has_spoilt_can_redo_a_salvage` starts from a folder that the two releases wrote.
