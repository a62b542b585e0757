# A running proxy refused restored nodes

Found by independent testing. After a restore from before a retirement, it refused those nodes for good.

**Cause.** It remembered every retirement that its folder had ever listed.

**Fix.** It refuses what the last readable `cluster.json` or `ca.pem` excludes.

**Test:** `a_running_client_trusts_a_restored_node_only_with_the_whole_restored_folder`.
