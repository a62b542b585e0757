# A node could not start while a rotation's last files were being copied

**Who found it.** Independent testing.

**Cause.** `rsync` copies `enclave.json` before `manifest.json`. In between, the node's keys refuse the manifest in its folder, which the old operator's key signed.

**Fix.** At first the node started from the manifest in its state folder. That left out a notary, an empty disk, and a copy that brings `enclave.json` before `access.json`. It also let a node start with an edited manifest.

So `--finish` now puts the manifest and an empty list of users into `enclave.json` too. A node uses either only in place of a file that the replaced key has signed. It raises `refused-files` until the copy is complete.

| Other ways | Why not |
|---|---|
| Hand out the manifest in a step of its own | Every operator's script would meet one more exit with code 3 |
| Fetch the manifest from a peer | The node does not know its peers' new keys, and all may be half copied at once |

Independent testing found that `--finish` took such a node for done. It now waits until no node refuses its files.

**Cost.** After a rotation, `enclave.json` grows with the number of shards, which could have taken a folder past a Kubernetes Secret's limit. So `manifest.json` then has each shard on one line, which saves more. `a_manifest_and_its_stand_in_take_less_room_than_an_indented_one` checks that.

**Tests.** `a_node_starts_while_the_last_files_of_a_rotation_are_half_copied`, and the two after it. `old_keys_stay_shut_out_after_a_rollback` demanded that a node with these very files should not start. It now demands that its manifest is one that the new key has signed.

## The certificate

Independent testing found that under a company's authority a node could not start if the last `enclave.json` has come, and `certificate.pem` has not. No earlier step copies the new key's certificate to it. The manual's `rsync` and a Secret are safe, and the node starts once the copy is complete.
The certificate is now among the stand-ins too. A node shows it only while `certificate.pem` is another key's, and still raises `refused-files`. [`half_copied_company_rotation`](../testing/bugs/mended/half_copied_company_rotation.py) tests that.
