# Replacing keys while the cluster serves

**The problem.** No key could be replaced short of a new cluster, certificates ran from 1975 to 4096, and the operator's keys lay in a plain file.
The hard part is the rollback. A host can restart a node with any manifest that was ever signed, so nothing that a manifest says can shut a key out for good.

[The guide](../docs/keys.md) has the steps, and [the protocol](../docs/protocol/keys.md#replacing-the-keys) the argument. The options that we rejected were argued, and not built.

## How new keys reach a node

| Option | Outcome |
|---|---|
| Over the peer port, kept in `state/` | One command, with no copying. But a rollback of the disk brings the old keys back, a notary has no disk, and a thief of the old keys can stand in the middle |
| The same, with the node rewriting `enclave.json` | The units and the chart mount that file read-only, on purpose. The thief is still in the middle |
| Add new nodes and retire the old | Needs no new code for the nodes' keys. It moves all the data, and does nothing for the operator's key |
| New files, and a rolling restart | Two rounds of restarts, in a store whose memory is the only trusted copy |
| New files, which a running node takes up | Chosen. They travel as the first keys did. On separate machines it costs two rounds of copying |

A set of keys goes by its operator's public key, and not by a number. Two copies of the operator's folder could give one number to two sets.

## Links that are open

| Option | Outcome |
|---|---|
| Leave them | A thief's link outlives the rotation |
| Close them at the switch | Every link of the cluster at one instant. A forwarded write whose link fails is `UNCERTAIN` |
| Dial a second link, and drain the first | New states in each of five kinds of event loop |
| Sign the session's exported secret with the new key | Chosen. One frame each way, and no true node's link closes |

The proof goes out when the enclave gets the key, which is three manifests before anything depends on it. Our first design sent it at the switch, and then needed a count of unproved links to know when to go on.

We first meant to sign the announcing manifest with the new operator's key. It has the old nodes' keys in use, so it would have stayed genuine, and let them back in after a rollback.

The first build signed the list of users again under a new serial. A new list turns away the writes that have stored nothing yet, so on contended cores the test under load got `TRYAGAIN` in each of its runs. It had passed on quieter ones.
The list now keeps its serial, and a node takes the new signature in place of the old.

## Clients

Cross-signing would let a stock client go on with its old `ca.pem`. But the old authorities allow no intermediate, and a client that never gets the new file never stops trusting the old key. So there are two steps, as for a password, with both authorities in the file between them.

A company's authority could have given Pawl an intermediate key. Few would, so it signs requests. Changing the authority is a rotation, which already had the overlap that it needs.

Ten years is long. A shorter life would turn a forgotten date into an outage of every stock client, and rotation is what withdraws a key. For the same reason the library ignores the dates of Pawl's own authority. It obeys a company's, whose policy they are.

## Disks

Old snapshots must open, and old keys must be shut out. For the disk's key those conflict: fingerprints cover tags and not values, so whoever has a disk key can forge a value under a true tag.
The default keeps the old keys for reading, since losing a backup cannot be undone. The checkpointer reseals segments in place when it has nothing else to do, and `--forget-disk-keys` then drops the keys.

## What is not replaced

The digest key orders every table, and is in each stop's record and each disk's stamp. Two replicas with different ones cannot compare their data, so replacing it under load takes two tables for each shard. We did not build that.

## The passphrase

We use age with scrypt, at the work factor of the `age` program. A command opens its folder many times, so the process keeps what it has decrypted.
The encrypted file has the plain one's name. With two names, a crash between the write and the removal would leave a plain copy.
age brings about a hundred crates into `pawl`, and none into `pawl-node`. The node gains five, to read a certificate's date.

## What a rotation costs

Eight nodes and 16 shards ran as a debug build on two busy cores, under `pawl bench` at 2,000 requests a second. Both steps ran in the middle of each run.

| Through | Operations | Refused or uncertain | Peer links closed |
|---|---|---|---|
| Cluster connections | 19,925 and 19,965 | 0 | 0 of 305 and 309 |
| The library | 20,020 | 0 | 0 of 309 |
| The proxy | 20,327 and 19,893 | 0 | 0 of 311 and 310 |

Every history was linearizable. The machine was too busy for times to mean much: the worst second's read p99 was 12 to 32 ms in four runs, and 271 ms in one, whose cause we did not find.
