# A node with old keys let a revoked password read and write

**Found by** independent testing.

**How it showed.** In a rotation, the host restarted a node with its files from before, and let it link to its peers just before the switch to the new keys. `pawl user remove` later exited with 3. At that node the password still read and wrote.

**Cause.** Each peer sent the new list ahead of its replies. The node could not verify it, took that for no news, and counted the replies. It passed over manifests in the same way, so it would also have missed a retirement or a replacement.

**Fix.** What cannot be verified [closes its link](taking-announcements.md), and a hello with such a list opens none. The node loses each peer at that peer's first frame after the switch, and no new link opens, since the peers now show keys that it does not know.

**Cost.** None in a rotation whose nodes all have their files.

**Test.** [The script](../testing/bugs/mended/node_with_old_keys_skips_revocation.py), and `what_cannot_be_verified_closes_its_link_alone` in [`manifests`](../tools/cli/tests/processes/manifests.rs).
