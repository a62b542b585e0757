# After a restore, a node kept a peer's later host

**Found by** independent testing. Release 0.4.1 has it.

**How it showed.** A node was rebuilt on another host after a backup, and the restore put it back. A node that was not restored took the restored manifest, dialled the later host, and did not recover.

**The cause.** A manifest's address overwrote the entry from `addresses.toml`, and the restored manifest had none to overwrite it with.

**The fix.** A node [keeps the file's entries](bug-edited-address-ignored.md), and goes back to one when a manifest drops its address.

**The test** is [`unrestored_node_keeps_lost_address`](../testing/bugs/mended/unrestored_node_keeps_lost_address.py).
