# The library still trusted some retired nodes

**Found by** independent testing.

**How it showed.** The library sent its password to a retired node, with the newest `clients` folder in hand. That happened if release 0.2.0 had retired the node, or if a backup of the operator's folder had been accepted that was older than the node or than its retirement. `pawl certificate` also said that a node which was added after the backup did not exist.

**Cause.** The library went by keys alone, and an added node's key is in a file that the backup lacks. And only `add`, `retire` and a change of address wrote the `clients` folder.

**Fix.** The library also refuses a certificate with a retired node's own name, which `cluster.json` now lists. `require-format` and `resume --accept-old-folder` write the folder if any node is retired, and say to hand it out. A key that the folder lacks is taken from the node's `enclave.json`, if that has the peer key that the manifest pins.

**Cost.** A certificate of release 0.2.0 has no name of its own. If the folder lacks its key too, the command says so, and asks for that `enclave.json`.

**Test.** `a_folder_from_before_a_node_was_added_can_still_shut_it_out_or_certify_it_again` in `tools/plan/tests/plan/tls.rs`, and `accepting_a_backup_or_ending_an_upgrade_withdraws_the_clients_trust_in_retired_nodes` in `tools/cli/tests/processes/old_folders.rs`.

**Since then.** Independent testing found that `resume --accept-old-folder` failed on a backup without a `clients` folder. That folder is now made, and the test in [`old_folders.rs`](../tools/cli/tests/processes/old_folders.rs) removes it.
