# Strangers could keep members out of the peer port

**Who found it.** A reading of the code.

**How it showed.** Just after 600 connections from as many addresses, a node turned the operator away. And while one stranger stalled in the middle of a manifest, the node ignored a genuine one that a member handed over.

**What caused it.** The port had 128 places for handshakes and one for a manifest. A key is proved only at the end of a handshake, so members competed with strangers for those, and were told apart only by their addresses.

**How it was fixed.** A member's first bytes now carry the cluster's *knock*, a hash of the operator's public key, which no port shows to a stranger. A caller waits without a thread until those bytes have come.
Callers that knock have 128 places, and a turn at handing over a manifest, of their own. The knock lets nobody in. Favouring the peers' addresses would have left out the operator, peers behind a translator, and a flood from a peer's own machine.

Under a flood of about 6,000 connections a second from 1,000 addresses, `pawl status` reached the node in all of 180 tries. Before, the same program got twice that rate, and 26 tries of 45 failed.

**What that cost.** A node keeps back [up to 768 more open files](bug-flood-takes-the-disks-files.md) from its clients. A manifest is handed over twice, since release 0.2.0 knows only the old way. That release does not knock, so its calls still compete with strangers'.
The knock travels in the clear. Whoever can read the cluster's traffic, or has had a node's or the observer's folder, can flood as before.

**Which test shows it.** `a_flood_from_many_addresses_keeps_no_new_link_out` and `a_stranger_that_stalls_in_a_manifest_holds_up_no_members`, in `tools/cli/tests/processes/exhaustion.rs`.

**A lead that was no bug.** Advice names hot shards to any user, and the threat model said that it names none. But the HTTP port shows the same shards without a password, and the threat model already counts the shards in use as visible. We corrected the sentence.
