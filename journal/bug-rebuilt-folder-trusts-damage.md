# A rebuilt folder counted damaged disks as intact

Found by independent testing.

**How it showed.** The operator's folder was rebuilt from `keys.json`, in a cluster that had opened no epoch since `init`. After a power cut four disks were damaged and the fifth was off. `salvage --yes` needed no `--accept-loss`, and served a retired version.

**Cause.** `init` was the one command that opened an epoch and did not record it in the manifest. So the rebuilt ledger had only a summary of epoch 1, and took it for one of a release that made no stamps. Any disk with a register then passed for intact.

**Fix.** A ledger that catches up records that it has seen the last epoch on a disk's stamp. A folder that 0.5.0 rebuilt is mended by the resume that upgrades it.

To have `init` sign a manifest was tried too. It worked, but every copy of a plan's manifest, at a node or a client, was then behind from the start.

**Test.** `testing/bugs/mended/rebuilt_folder_trusts_damaged_disks.py`.
