# Independent testing of key rotation

The promises were taken from [the guide](../docs/keys.md) and [the threat model](../docs/threat-model.md#replacing-the-keys):
the cluster serves throughout; any step can be cut short and repeated; the old keys are shut out once `--finish` has succeeded, whatever is rolled back;
old snapshots open until `--forget-disk-keys`; the library refuses retired and replaced keys; no plain copy of encrypted keys is written; and no log holds a value or a secret.

Real nodes ran on two busy cores, mostly from copies of their folders that `rsync` brought up to date. No run lost data or gave a wrong answer.

## What it found

| Find | Cause | Mended by |
|---|---|---|
| The first step exited with 0, and left a cluster that no operator could reach and whose nodes refused each other's new links | The `node-I` folders had been put back from a backup between two runs, as the command's own advice for a missing folder invites. It drew the nodes' next keys again. Nodes reported only the operator's keys, so it took the first draw for the second, and named keys that no node had | A node reports its own key too, and takes up a second draw |
| `--finish` exited with 0 while nodes trusted the old keys | With no rotation in its folder it asked no node. That folder may be a copy from before the second rotation. Or a node may have been given its files from the middle of the rotation, with which it links to the rest and also obeys the old operator | It asks every node |
| The library sent its password to a retired node | The node was retired between the two runs of `--finish`, under a company's authority. Only its old key was listed. Deleting a retired node's folder unlisted the new key too | The operator records the second key |
| The guide's `rsync` line skipped a changed manifest for ever, and a node could then not start | The file had the same size, and was written in the second of the last copy. Two of the first four scripted runs stuck there | `--checksum` |
| A certificate in a PEM file was passed over in silence | Its marker shared a line, after `cat` of files that have no last newline, or that begin with a byte order mark. UTF-16 and indented files were refused for the wrong reason | They are read as the clean file is |
| `status` from a folder of before a rotation showed only `ApplicationVerificationFailure` | | It names the cause |

## What held

| Tried | Checked by |
|---|---|
| Rotations in a row, with one random fault in each command: the command killed or paused, or a node killed, paused, cut off at its peer port, or restarted with an old disk, manifest or `enclave.json`. Three runs of 70 s: eight nodes with leases, five clone-safe, and five plain | `pawl bench`: about 42,000 operations in each, all linearizable. Then a stop, a resume and an export |
| Rotating and dropping disk keys while halted after a stop or a crash, with restarts between the steps, on three, five and eight nodes. Then a restore from before three rotations, and another rotation | Exports |
| `add`, `rebalance` and `retire` between the steps | Exports |
| Ten of the eleven archives in `testing/stored`, rotated before or after their resume or salvage. A cluster that release 3fe51b93 had made, with a snapshot of its time resealed while halted | Every register that was not lost, and every login of the archives |
| Two million registers on three nodes, all killed four times during the resealing, under writes. Then the old keys were dropped, and all killed again | An export after the salvage |
| Two copies of the folder that both began a rotation, and revocations from the other copy at each stage | The list of users |
| Every clock 4,100 days ahead. The operator's alone 60 days ahead or 11 years behind. A company's certificates that had expired or were not yet valid | Stock clients failed until a rotation, and the library did not. The commands refused |
| Passphrase files with CRLF, a byte order mark, UTF-16 and Latin-1. Commands killed while the keys were encrypted | The right result or a clear refusal, and no plain copy |
| 35 commands with marked values, fields and misplaced passwords, from four kinds of client | No mark in the audit log, the ordinary log or `operator/history` |

No power was really cut. `strace` showed a node flush its new files before it sealed anything with them, and flush a resealed segment before the rename and the folder after it.

## The replaced pipeline test

With the hang-up rule taken out of the node, or out of the proxy, [the new test](flaky-pipeline-test.md) failed four times of four, as the old one did. With the rule it passed four of four.
It keeps the old assertion and adds one.
