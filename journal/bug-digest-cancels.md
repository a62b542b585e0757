# Whoever watched a digest could forge a disk that matched it

**Who found it.** A reading of the code.

**How it showed.** A script watched a replica's digest over 129 writes, found some whose changes cancelled, and dropped them from every disk. `resume` accepted those disks, and the acknowledged writes were gone. A replica that restarted on such a disk recovered without them too. Only secrecy stood in the way, and every status carries digests to the operator.

**What caused it.** A digest is the XOR of a keyed hash of each register, and so is linear.

**How it was fixed.** Each bucket and shard keeps another, independent XOR, which never leaves the process. Its *fingerprint* is a hash of that under a second key. This is the construction of PMAC: the last hash hides the sum, so there are no changes to eliminate among. A stop records the fingerprint, a resume requires it, and recovery compares buckets by it.

We did not hash the sorted shard instead. That would also hold against somebody with the digest key, but only the nodes and the operator have the key, and both are trusted. It would take a pass over a shard at each fence, and could not serve for a witness that is taking writes. A fingerprint takes one hash at any size.

**What that cost.** A bucket has 16 more bytes, as has each report, and the first page of a copy has twice as many. A change to a register draws 48 bytes from its hash in place of 32. We did not measure the time. Links of peer format 8 carry only digests, so a copy from a node of release 0.2 is as it was. A stop records a fingerprint if a read quorum of replicas gave it. The matching disk must then be on a node of this release, and `resume` names the nodes to upgrade if it is not. At first it advised a salvage.

**Which test shows it.** `testing/sim/tests/scripted/fingerprints.rs`, and `format_8_is_sent_digests_and_no_fingerprints` in `enclave/wire/tests/pinned.rs`.

## A stop by release 0.2

Such a stop has only the digest. A resume took the first disk that matched, so one forged disk overwrote four true ones. It now takes the union of all that match, and checks that against the digest.
A forger can only drop sealed records or put back others. So one true disk of the stop either mends the rest, or the union differs and the resume fails. That is no worse than a salvage, which needs two.
`fingerprints::one_true_disk_mends_those_that_are_forged_to_match_a_stop_by_release_0_2` shows it.

## What is still open

If every matching disk in sight is forged alike, the resume opens them. No later release can notice that:

1. Let S be the true state, and F the forged one, with the same digest.
2. In another run, the writes that F lacks never reach the nodes, and the cluster stops in state F. Release 0.2 writes the same ledger, and stamps no disk.
3. The resume sees the same ledger and the same records in both runs. It must open F in the second, since what users stored must open.

To ask would not help, since the operator sees nothing more. The forger must have seen the digest change over some 129 writes, which takes the operator's or the observer's key, and has one chance, at the upgrade.
`fingerprints::a_stop_by_release_0_2_is_guarded_against_writes_that_cancel` is expected to fail.
