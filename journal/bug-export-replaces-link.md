# An export replaced a link, and left the backup as it was

**Found by** independent testing.

**How it showed.** The backup's name was a symbolic link to another volume. `pawl export` reported success, and the file on that volume kept the retired versions. With a link to its own output, as `/dev/stdout` is, the file that the output went to stayed empty.

**The cause.** The draft was renamed over the name that was given, and a rename does not follow a link.

**The fix.** The draft is made beside the file that the link leads to, and takes that file's name, whether or not it exists yet. A link to the command's own output is written to as that is.

**The cost.** None that we know of.

**The test.** `an_export_writes_through_a_link`, in `tools/cli/tests/processes/backups.rs`.
