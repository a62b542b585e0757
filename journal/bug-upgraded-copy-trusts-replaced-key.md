# A copy trusted the replaced key of a node that release 0.4.1 had added

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** As [in the earlier bug](bug-old-copy-trusts-replaced-key.md), but release 0.4.1 added the node in mid-rotation, and the upgrade came before `--finish`.

**The cause.** That fix takes the old key from the manifest, where release 0.4.1 did not put it.

**The fix.** Under a company's authority, each manifest that a rotation signs lists the present key of every node that was added since the last one ended. The folder that signs has every node's keys.

**The cost.** 71 bytes of manifest for each such node, as `add` now takes.

**The test.** `a_backup_bans_the_replaced_key_of_a_node_that_an_earlier_release_added_in_the_rotation` in `stale_keys.rs`.

## What is still open

If release 0.4.1 also ran `--finish`, only the copy that did so has the old key. Another cannot tell that node from one that was added after the rotation. Such a copy is now [refused](copies-and-keys.md), so this is left only where the copy that finished is lost and a backup takes over. Then change the authority. `even_if_that_release_has_finished_the_rotation` in `stale_keys.rs` is expected to fail.
