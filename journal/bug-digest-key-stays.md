# The digest key cannot be replaced

The threat model admits it, and it is still open. A host that has learnt this key, and can write, may choose writes whose digests cancel, and so pass an old disk off as current. Nobody has played that. The only remedy is to export into a new cluster.

**Cause.** All replicas must share the key, and stored data depends on it: each stop's digest and fingerprint, each disk's stamp, the order of a checkpoint, and the seal on the list of users.

**What we tried.** Five nodes with 1,000 registers in two shards were stopped. We put a new key into every `enclave.json` and into `keys.json`, and started them.

| Key | `resume` | `salvage` |
|---|---|---|
| The same | Serves all 1,000 | Nothing to do |
| A new one | No disk matches the stop | Finds all 1,000, calls every copy incomplete, and asks for `--accept-loss` |

So the records load, but nothing proves any more that a disk is whole or current. That is the very loss that the key should prevent.

**What a fix needs.** None of this was built.

- Keep the first key for the order, the stamps and the seal, and replace only the one for digests and fingerprints.
- Prove the disks under the old key, and go on under the new. Either a stop records both, which takes a pass over each shard and a key delivered beforehand; or a replica hashes its table again when an epoch opens.
- Give one key to all who gather or recover together, also after a power cut that finds only some enclaves changed.

**Test:** `a_rotation_replaces_the_digest_key`, which is expected to fail.
