# An old copy of the folder handed out replaced keys

Found by independent testing. A second copy of the operator's folder brought back replaced keys, forgotten disk keys and expired certificates. Under a company's authority it banned live nodes, and left a retired one trusted.

**Cause.** A copy catches up on the manifest and the users, but nothing compared its keys with the nodes'.

**Fix.** Nodes report their certificate and fingerprints of their disk keys. A command that is behind them refuses, and otherwise records the keys that it lacked. A running node refuses a dropped disk key, the loss of one that it needs, and an expired certificate. This changes the peer format, and costs those commands one more connection to each node.

**Test:** `tools/cli/tests/processes/stale_keys.rs`.

## What is left

A copy learns a key only from a node that answers. If it retires a dead node that another copy added, it fails at the end and asks for the key. If another copy both added and retired the node, this one's `cluster.json` omits it. The manifest should carry each added node's key for clients; that has not been built.
