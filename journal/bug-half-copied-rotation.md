# A node could not start while a rotation's last files were being copied

**Who found it.** Independent testing.

**Cause.** `rsync` copies `enclave.json` before `manifest.json`. In between, the node's keys refuse the manifest in its folder, which the old operator's key signed.

**Fix.** The node then starts from the manifest in its state folder, which it saved earlier in the rotation. It raises `refused-files` until the copy is complete, since it could not start on an empty disk.

**What is still open.** A node with no state folder has no manifest that it accepts, and starts only once the copy is complete.

**Tests.** `a_node_starts_while_the_last_files_of_a_rotation_are_half_copied`, and `so_does_one_with_no_state_folder`, which is expected to fail.
