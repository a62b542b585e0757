# A colleague's `pawl status` spoilt a restore

**Found by** independent testing.

**How it showed.** It was run between the start of the restored nodes and their `resume`. The resume was refused as from an old folder, or a later user came back.

**The cause.** Every command handed its folder's manifest and users to each node that it called.

**The fix.** A command that can only report sends neither. That is `status`, `lost`, a dry run, and a command that has neither `--yes` nor a terminal. Any other command from the later folder still sends them.

**The test.** `two_folders::a_colleague_who_only_looks_does_not_spoil_a_restore`.

A dry run of a salvage then waited for nodes that read no disk until they have the manifest. It now names them, as [`dry_run_waits_for_a_manifest`](../testing/bugs/mended/dry_run_waits_for_a_manifest.py) shows.
