# The chart missed an unlisted node, and an uninstall removed the budgets

**Found by** independent testing, by reading the chart.

**How it showed.** Values that left out running nodes were accepted if the first node that they left out was retired. `helm uninstall` kept the nodes, but let them all be evicted at once.

**The cause.** The chart looked only at the first number past its list. Only the nodes were marked to be kept.

**The fix.** It looks at every StatefulSet of the release, and keeps the budgets too.

**The tests** are the last two of [test_chart.py](../testing/packages/test_chart.py), which pass on a real control plane. With 0.4.1's templates, the upgrade is not refused and the uninstall deletes the nodes, so both fail.
