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
It also found that `status` said that no disk matched a stop in mid-rotation, if the nodes had lost their saved manifests and so reported under the old key. It now advises the resume, which sends them the manifest.

**Tests.** Three with `digest_key` in their names in `tools/cli/tests/processes/rotation.rs`, `a_recovery_misses_nothing_whoever_changes_the_digest_key_halfway`, and the table's model check.

## The stamps and the seals

After that fix, the plan's key still sealed the list of users and the manifest's resets, and keyed the disks' stamps. A host that had it could read prefixes and the values of resets. If it could also write, it might drop segments whose records cancel in the stamp, and a salvage would take that disk for whole. Independent testing found that we had no proof against a fix.

| A stamp's key | Verdict |
|---|---|
| Random, and carried in the stamp | The first new stamps are sealed with the old disk key, so whoever has the leaked file reads the new secret |
| From the node's disk key | Each release's stamps would still need the plan's key, with no moment at which to stop accepting it |
| From the digest key in use | Chosen. No byte of a disk changes, and a cluster that has never rotated has the same stamps as before |

**Fix.** A replica works its stamp out again when its digest key changes, and appends it once it serves. The enclave keeps former digest keys as long as it keeps the disk keys of their time, and a load tries each. `--forget-disk-keys` waits for the new stamps.
The operator seals with the key of the set that signs, and seals the manifest's resets again at the switch. A node saves its list of users again when its signatures change. It had not done so, so after a rotation its saved list was void until the next change of users.

**Cost.** A second pass over the registers at the switch. A disk that has an old stamp, or is not whole, takes one more pass at the start for each key that is tried.

The plan's key now only orders the registers, on which no answer rests.

**Tests.** `stamp_keys.rs` among the scripted runs, with three mutations. On real nodes, `the_plans_digest_key_opens_nothing_after_a_rotation` and `idle_disks_stay_whole_when_the_former_digest_key_is_dropped`.
