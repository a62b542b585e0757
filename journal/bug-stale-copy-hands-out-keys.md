# An old copy of the folder handed out replaced keys

Found by independent testing. A second copy of the operator's folder brought back replaced keys, forgotten disk keys and expired certificates. Under a company's authority it banned live nodes, and left a retired one trusted.

**Cause.** A copy catches up on the manifest and the users, but nothing compared its keys with the nodes'.

**Fix.** Nodes report their certificate and fingerprints of their disk keys. A command that is behind them refuses, and otherwise records the keys that it lacked. A running node refuses a dropped disk key, the loss of one that it needs, and an expired certificate. This changes the peer format, and costs those commands one more connection to each node.

A copy learns from a report only if the node answers. So `add` and `retire` also sign the node's keys for clients into the manifest, at 71 bytes each.

The remedies are `--finish` and `--forget-disk-keys`, which need every node. But a copy is often brought out just because a machine has died. So each first drops its own old keys, if any node shows that another copy has done so.

**Tests:** `stale_keys.rs` in `tools/cli/tests/processes`, and the seeded chains in `key_chains.rs`.

## What is left

Release 0.4.1 recorded an added node's key only in the copy that added it. If another copy retires that node while it is dead, nothing within its reach has the key. The command then fails at its end, and asks for the key or for another authority. It does not refuse sooner, since a rotation needs every node that is not retired, and so could never begin.
A company's certificate names only hosts, which a live node may share, and no peer ever sees a node's key for clients. So no rule in that copy can tell the retired certificate from a good one. `even_if_no_manifest_has_them` in `stale_keys.rs` is expected to fail.
