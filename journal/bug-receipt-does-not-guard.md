# A receipt did not guard `init`, and the chart stored it with what it dates

Found by independent testing.

**`init`.** A copy of the operator's folder from before the first `init`, with a write quorum of blank disks, opened a used cluster empty. Version 7 of a key read nil, and version 1 was accepted. `init` went only by the folder and the nodes in sight.

It now refuses if this machine's receipt is later than the folder, or if the machine has ever read the ledgers of a finished `init`, as `status` and the keeper do. The receipt alone would not do, since it is cleared when its folder is shown to be old, and replaced in a restore.

A machine that has never commanded the cluster still cannot tell. To demand a receipt from `pawl plan` would stop everyone who plans on one machine and initialises on another.

**The chart.** The keeper's pod had its receipts on the volume of the operator's folder. Snapshots of all the volumes then resumed with no question, and served a retired value. The receipts are now in an `emptyDir`. A second claim was dropped, since whatever restores a namespace's volumes would restore that too. For the same reason, no command keeps a receipt inside the operator's folder.

**Tests.** `init_reopens_used_cluster.py`, `keepers_machine_allows_init.py` and `chart_rolls_back_receipt.py` in `testing/bugs/mended`, and `testing/ops/test_rendered_chart.py`.

**Cost.** A new pod has no receipt until `pawl resume` has run in it.
