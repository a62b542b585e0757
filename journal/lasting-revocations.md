# Revocations that outlast a restore, a second operator and a salvage

## The problem

A revocation was only the absence of a password from the list with the highest serial. Independent testing brought a revoked password back in two ways.
After a restore, one returning node spread the abandoned history's list, which had a higher serial. And two copies of the operator's folder each signed the same serial, with no fault at all.

A third script, [`salvage_revives_revoked_write`](../testing/bugs/mended/salvage_revives_revoked_write.py), brought back a write and not a password. It had reached one disk, the shard had dropped it, and a salvage that was given that old disk served it.

## How nodes keep revocations

None of the first three was built.

| Option | Why not, or why |
|---|---|
| Only make serials unique | A copy of the folder that signs later still wins, with the password in its list |
| Put the revoked passwords in the list | A node cannot sign. To pass on the revocations of a list that lost, it would have to keep that whole list, of up to 4 MiB. Lists that are already signed could not travel in the new form |
| Sign each revocation by itself | About 100 bytes each, in every link's hello, for ever |
| **Sign the whole set, apart from the list** | 8 bytes each. A node keeps each signed set that no other includes, which is one unless folders have diverged. The list's bytes are unchanged, so an upgraded cluster passes its old list on with no new signature |

The serial had a second job: every event loop and every login compared it to notice a change. A revocation can now arrive with no higher serial, so they compare the serial plus the number of revoked passwords.
A forwarded write carries that sum to another node. Two such sums can be compared only if one node knows all that the other does, so the forwarder now sends its list ahead of the write.

The longest list already filled a frame, so the limit on frames rose from 4 to 8 MiB. The revocations name their users, which made `removed-users.json` needless.

## What a salvage asks about

[An earlier page](bug-removed-users-write-lands.md) shows that a salvage cannot tell a dropped write from an acknowledged one, so it cannot decide. Now that records name their password, it can ask.

Our first thought was to list every winning record of a revoked password. After one ordinary rotation that is nearly every register, and nobody would read it.
A dropped write is on no true disk, and the salvage assumes a read quorum of those. So only a record that a read quorum lacks is listed.

The check could have been part of the gathering, which compares the disks anyway. But by then the record is on every disk, and a no would come too late. So it comes before the fence.

`--yes` does not cover the list, since it was given before anybody saw it. The other shards are salvaged all the same. The price is a false alarm when two disks have lost acknowledged writes of a password that has since been rotated.

Three runs each of `pawl salvage --dry-run`, with 200,000 registers in 20 shards on five nodes. This was a test build on four cores of a busy machine, so it shows only the order of the cost.

| Case | Seconds | Listed |
|---|---|---|
| No password revoked | 0.01, 0.01, 0.01 | 0 |
| Every register written by a revoked password, and five true disks | 0.01, 0.02, 0.02 | 0 |
| The same, and one disk behind in every register | 0.40, 0.39, 0.44 | 0 |

## What is left

- If the folder and every disk are restored from before a revocation, nothing remembers it.
- Earlier releases recorded no revocations and no authors. What they revoked stays out only by the serial. What they wrote is [listed by another rule](bug-authorless-write-revived.md).
- If every disk in sight is old and has the same dropped write, it is not listed. The salvage's own assumption is then false.
- The seeded simulator has no users. The merge is checked by tests of folders and of real nodes, and the listing by [scripted runs](../testing/sim/tests/scripted/revivals.rs) too.
