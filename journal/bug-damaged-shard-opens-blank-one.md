# One damaged shard let a salvage open a blank one

Independent testing found it by reading the code.

**How it showed.** Four disks were empty, and the fifth had a part of one shard and nothing of another. `salvage --yes --accept-loss` opened the blank shard with no `--accept-empty`, and a retired version then got `OK`.

**Cause.** Releases without stamps left no trace of an empty shard, so a disk of theirs excuses a blank one. Such a disk was recognised by a shard with registers and no stamp, which a damaged disk has too.

**Fix.** If the ledger knows that the shard's last epoch was stamped, nothing excuses a blank shard.

**Test.** `testing/bugs/mended/damaged_shard_opens_blank_one.py`.
