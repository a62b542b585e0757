# The digest key could not be replaced

The threat model admitted it. A host that had learnt this key, and could write, might choose writes whose digests cancel, and so pass an old disk off as current. Nobody has played that. The only remedy was to export into a new cluster.

**Cause.** All replicas must share the key, and stored data depends on it: each stop's digest and fingerprint, each disk's stamp, the order of a checkpoint, and the seal on the list of users.

| Option | Outcome |
|---|---|
| Put a new key into every file between a stop and its resume | Tried with 1,000 registers. No disk matched the stop, and a salvage called every copy incomplete |
| The same, keeping the first key for the disks, and having the stop record both digests | Not built. It needs an outage, a new field in the ledger, and a rule for a power cut that finds only some enclaves changed |
| Replace it in every rotation, while the cluster serves | Chosen |

We had believed that this takes two tables for each shard. It does only if the order changes, and nothing rests on the order being secret.

**Fix.** Each set of keys has a digest key. A member hashes its registers again once its manifest has that set in use. A million registers with 4-byte keys took 100 ms in each of three runs, for which that member answers nothing. Until its peers have changed too, within about half a second, no fingerprint matches and transfers copy whole ranges.

Our first build got that wrong. A transfer checked a fingerprint even of a whole range, so between two keys it asked for ever. The scripted run found it.
It also let a node report under the old key for half a second after a resume had brought it the manifest, so that no disk matched. CI found that.

A stop is recorded under the key in use, so `rotate-keys` does not switch while a shard is stopped or halted.
Independent testing found a way round that: a switch that was saved and never sent, and handed out after a colleague's stop. No disk then matched. So a stop at that step first signs the manifest again, as [`unsent_switch_spoils_a_stop`](../testing/bugs/mended/unsent_switch_spoils_a_stop.py) shows.

**Tests.** Three with `digest_key` in their names in `tools/cli/tests/processes/rotation.rs`, `a_recovery_misses_nothing_whoever_changes_the_digest_key_halfway`, and the table's model check.

## What is left

The plan's key still seals the list of users and keys the disks' stamps. A host that has it, and can write, might drop segments whose records cancel in the stamp. A salvage would then take that disk for whole. A recovery and a resume would not, since they go by fingerprints.

A fix that was not built: key the stamps from the node's disk key, which rotates. A load would then have to try each key that the node keeps, and a change of key would need a new stamp in every state of a replica.
