# Another node's volume, mounted under a running node, stayed full

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** A volume that was full of another node's segments was mounted on a running node's state folder. The node raised `disk-failing`, and took no writes until it was restarted.

**Cause.** Foreign segments were noted only at the start. And [they gave way](bug-foreign-disk-never-heals.md) only to records in the queue, where a rebuild puts none until it has made one flush.

**Fix.** Each inspection notes them, and a rebuild counts as records that wait. Each is kept for a day from when it was found. As before, none is deleted unless every shard serves with all its values, and now only from a folder that this node has locked.

**Cost.** A full volume that is mounted by mistake now loses its segments within seconds, as it did at the next start.

**Test.** [`late_volume.rs`](../enclave/disk/tests/late_volume.rs), and the one in [`catalog.rs`](../enclave/disk/src/catalog.rs).
