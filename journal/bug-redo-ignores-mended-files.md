# A redone salvage erased the records of files that the mistake could not read

**Found by** independent testing.

**How it showed.** A salvage went on despite unread files, and an erasure of other keys followed. Once the files were mended, `--redo` erased the registers that only they held, and listed none.

**The cause.** Such a disk has records from before and after the mistake, and no valid stamp. It was dated by its newest record, so no disk seemed to have missed the mistake, and the erasure's horizon counted.

**The fix.** A disk without a valid stamp may have missed any salvage.

**The test.** `scripted/objections.rs`.
