# A colleague's `pawl status` spoilt a restore

**Found by** independent testing.

**How it showed.** It was run between the start of the restored nodes and their `resume`. The resume was refused as from an old folder, or a later user came back.

**The cause.** Every command handed its folder's manifest and users to each node that it called.

**The fix.** A command that can only report sends neither. That is `status`, `lost`, a dry run, and a command that has neither `--yes` nor a terminal. Any other command from the later folder still sends them.

**The test.** `two_folders::a_colleague_who_only_looks_does_not_spoil_a_restore`.
