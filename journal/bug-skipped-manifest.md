# Nodes passed over the manifest of a restore, and went on serving

**Found by** independent testing.

**How it showed.** Two nodes were cut off during a restore, and their `addresses.toml` lacked its last entry. When the cut was mended they linked to the restored nodes, stayed ready, and served the value that the restore had undone. They logged nothing.

**Cause.** The restored manifest had no address for that node either, so no roster could be made from it. `Roster::successor` gave the same `None` for that as for an old manifest or a forgery.

**Fix.** A genuine manifest that cannot be used [ends the process](taking-announcements.md). The node saves it and exits, so it does not start again until the file is corrected. The operator's commands that take up a manifest, and a retired node's start, now report the error too.

**Cost.** Such a node is down until somebody corrects its file.

**Test.** [The script](../testing/bugs/mended/skipped_manifest_keeps_old_processes.py), and the seeds from 16,000, in which nodes have such files.
