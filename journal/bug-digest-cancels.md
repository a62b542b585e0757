# Whoever watched a digest could forge a disk that matched it

**Who found it.** A reading of the code.

**How it showed.** A script watched a replica's digest over 129 writes, found some whose changes cancelled, and dropped them from every disk. `resume` accepted those disks, and the acknowledged writes were gone. A replica that restarted on such a disk recovered without them too. Only secrecy stood in the way, and every status carries digests to the operator.

**What caused it.** A digest is the XOR of a keyed hash of each register, and so is linear.

**How it was fixed.** Each bucket and shard keeps another, independent XOR, which never leaves the process. Its *fingerprint* is a hash of that under a second key. This is the construction of PMAC: the last hash hides the sum, so there are no changes to eliminate among. A stop records the fingerprint, a resume requires it, and recovery compares buckets by it.

We did not hash the sorted shard instead. That would also hold against somebody with the digest key, but only the nodes and the operator have the key, and both are trusted. It would take a pass over a shard at each fence, and could not serve for a witness that is taking writes. A fingerprint takes one hash at any size.

**What that cost.** A bucket has 16 more bytes, as has each report, and the first page of a copy has twice as many. A change to a register draws 48 bytes from its hash in place of 32. We did not measure the time. Links of peer format 8 carry only digests, so a stop in which release 0.2 has a part, and a copy from one of its nodes, are as they were. After a stop with a fingerprint, the matching disk must be on a node of this release.

**Which test shows it.** `testing/sim/tests/scripted/fingerprints.rs`, and `format_8_is_sent_digests_and_no_fingerprints` in `enclave/wire/tests/pinned.rs`.
