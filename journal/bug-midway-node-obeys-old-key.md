# A node with files from the middle of a rotation obeyed the old key

The threat model admitted it. A node whose folder was put back to between the two steps served among the rest. It let in the old operator's key, and `status` showed nothing.

**Cause.** Only the enclave decided whom a node obeyed, and peers checked only the key that it showed.

**Fix.** A node obeys no key that its manifest has left behind. A host can withhold that manifest, so each hello also names the oldest key that its sender obeys. A peer that has dropped that key refuses the link, and hands over its manifest. The node then serves, and raises `old-keys` until it has its newest files. A hello grows by 32 bytes.

We considered refusing such a node until its enclave had changed. But nodes get their last files one by one, over as long as the operator likes, and must stay linked meanwhile. That would take a sixth step, and turn a restored machine into an outage.

**What it does not cover.** A host that has the old key, and puts back `enclave.json`, can command the node before it hears from a peer. No peer can tell: given its new files, that process looks like one that ran through the rotation. An enclave must not let its keys be rolled back.

**Tests:** `a_node_with_files_from_the_middle_of_a_rotation_serves_only_once_it_shuts_out_the_old_operator`, and the last run in `tools/operator-core/tests/rotation.rs`.
