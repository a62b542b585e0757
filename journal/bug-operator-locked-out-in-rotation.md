# The operator was locked out during a rotation

Found by independent testing. A folder rebuilt from `keys.json` and a node's files reached no node. Nor did any folder, if every node lost `state/manifest.json` between the two runs of `--finish`.

**Cause.** Manifests on either side of the switch name different keys, and only nodes exchanged them without TLS.

**Fix.** During a rotation, an operator who meets an unknown key fetches the node's manifest, or hands over its own. So whoever knows the knock can read the manifest: a host, whoever taps a link, or a former observer. It has public keys, addresses, racks, memberships and epochs, and no register's key or user. Every host has it in a plain file, and nodes already hand it to each other in the clear.

**Test:** `the_operator_reaches_nodes_whose_manifest_is_on_the_other_side_of_a_switch_of_keys`, and `a_rotation_finishes_though_every_node_has_lost_its_manifest_before_the_last_files_came`.
