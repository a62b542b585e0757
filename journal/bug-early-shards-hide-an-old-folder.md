# A resume from an old folder opened some shards before the later disks could object

**Found by** independent testing, from the code. We then showed it on real nodes. No release had it.

**How it showed.** An old folder was resumed on a new machine, with five equally old disks. The two nodes with later disks started 10 s late, and one shard needed them. The command opened the other shard after 3 s, and it served retired values. When the late nodes came, the command refused the folder.

**The cause.** A resume [opens the shards that are ready](bug-resume-waits-for-every-shard.md) while it waits for the rest. It held back only if the machine knew the folder to be old, and a new machine knows nothing.

**The fix.** It opens shards early only if the last epoch that this machine has recorded is the folder's own. Elsewhere it waits, as release 0.4.1 did, and then [asks before it does without a node](bug-old-ledger-with-old-disks.md).

**The cost.** On another machine, or in an upgrade, one shard that lacks nodes keeps the others closed for all of `--wait`.

**The test** is [`early_shards_hide_an_old_folder`](../testing/bugs/mended/early_shards_hide_an_old_folder.py).
