# A budget of the chart blocked upgrades on AKS

**Found by** independent testing, which read the chart and Microsoft's documentation. Nobody has run it on AKS, before or after the fix.

**How it showed.** AKS refuses to begin an upgrade while any disruption budget has `maxUnavailable: 0`. The chart had one, which [keeps the nodes that a rollback leaves](bug-chart-deletes-nodes.md) from being evicted. It usually selects no pod.

| Option | What came of it |
|---|---|
| A value that leaves the budget out | The default would still block upgrades, or else lose the protection |
| A large `minAvailable` | Independent testing read that AKS checks that too |
| `maxUnavailable: 1` | A listed node and an unlisted one can then be evicted together. The test shows it |
| One budget, made by a Helm hook, which a rollback leaves alone | Helm deletes a hook before it makes it again, so each upgrade would have a moment with no budget. Not built |
| **Two budgets of `maxUnavailable: 1` on the same pods** | Kubernetes evicts no pod that has two budgets, so the protection is the same |

**The cost.** The refusal is an error of the server, which says that the pod has more than one budget. It comes only between a rollback and the next upgrade.

**Not tried.** Gatekeeper's policy for budgets refused the old one too. We have not run it on the new ones, or on the chart's main budget, whose `minAvailable` is above each StatefulSet's one replica.

**The tests** are in [test_budgets.py](../testing/packages/test_budgets.py), on a real control plane. The first fails with the old budget, and the second with only one of the two new ones.
