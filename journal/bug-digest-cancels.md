# Whoever watched a digest could forge a disk that matched it

**Who found it.** A reading of the code.

**How it showed.** A script watched a replica's digest over 129 writes, found some whose changes cancelled, and dropped them from every disk. `resume` accepted those disks, and the acknowledged writes were gone. A replica that restarted on such a disk recovered without them too. Only secrecy stood in the way, and every status carries digests to the operator.

**What caused it.** A digest is the XOR of a keyed hash of each register, and so is linear.

**How it was fixed.** Each bucket and shard keeps another, independent XOR, which never leaves the process. Its *fingerprint* is a hash of that under a second key. This is the construction of PMAC: the last hash hides the sum, so there are no changes to eliminate among. A stop records the fingerprint, a resume requires it, and recovery compares buckets by it.

We did not hash the sorted shard instead. That would also hold against somebody with the digest key, but only the nodes and the operator have the key, and both are trusted. It would take a pass over a shard at each fence, and could not serve for a witness that is taking writes. A fingerprint takes one hash at any size.

**What that cost.** A bucket has 16 more bytes, as has each report, and the first page of a copy has twice as many. A change to a register draws 48 bytes from its hash in place of 32. We did not measure the time. Links of peer format 8 carry only digests, so a copy from a node of release 0.2 is as it was. A stop records a fingerprint if a read quorum of replicas gave it. The matching disk must then be on a node of this release, and `resume` names the nodes to upgrade if it is not. At first it advised a salvage.

**Which test shows it.** `testing/sim/tests/scripted/fingerprints.rs`, and `format_8_is_sent_digests_and_no_fingerprints` in `enclave/wire/tests/pinned.rs`.

## What is still open

A stop in which fewer than a read quorum of replicas run this release records only the digest. `fingerprints::so_does_a_stop_by_release_0_2` resumes forged disks after one, and is expected to fail.

If every member runs release 0.2, nobody has a fingerprint to record. A node that is upgraded afterwards has only its disk to make one from, which is the thing in doubt.
With a single new replica we could record its fingerprint, but it may itself lack the writes that cancel, and its disk would then be the only one that matched. Upgrade before you stop.
