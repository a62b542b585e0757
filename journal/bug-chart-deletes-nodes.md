# A taint or a rollback could delete many nodes of the chart at once

Found by independent testing. No node tolerated the taints `unreachable` and `not-ready`, so Kubernetes would delete a cut-off zone's pods after five minutes. On a real control plane, a `helm rollback` from eight nodes to five also deleted three at once.

**Cause.** Neither deletion heeds the disruption budget.

**Fix.** Every node tolerates both taints with no time limit. Nodes have Helm's policy `keep`, so a retired one is now rendered with no replicas. A second budget forbids evicting the nodes that a rollback has left unlisted, and an upgrade refuses values that omit a running node.
While the list is short, an unlisted node that is not ready does not hold up the eviction of a listed one.

Independent testing then took retired entries out of the list, so that a later `retired: true` ended a live node. Any such shift also puts a live node's entry on a retired node. So an upgrade may not both end one node and start another again. Refusing every such start would leave no way back from a mistaken `retired: true`.

**Cost.** A pod on a dead machine moves only once its Node object is deleted. `helm uninstall` leaves the nodes.

**Test.** `testing/ops/test_rendered_chart.py`, and `testing/packages/test_chart.py` on a real control plane.
