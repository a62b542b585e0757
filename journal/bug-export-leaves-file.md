# An interrupted export left the registers in a hidden file

**Found by** independent testing.

**How it showed.** Ctrl-C left an unencrypted file beside the backup. A named pipe was replaced by a file. A reading also showed that the rename was not flushed.

**The cause.** The draft had a name from the start, and only an orderly exit removed it.

**The fix.** The draft has no name until it is complete and flushed. It is then linked and renamed, and the folder is flushed. What is not a regular file is written to as it is.

**The cost.** On a file system that cannot link an unnamed file, the finished draft is copied once. An interruption during that copy does leave it behind.

**The test.** `an_export_that_is_interrupted_leaves_no_file` and `an_export_does_not_replace_a_pipe`, in [backups.rs](../tools/cli/tests/processes/backups.rs). [test_flushes.py](../testing/ops/test_flushes.py) watches the flushes on either side of the rename.
