# `/readyz` passed on an added node that had recovered nothing

**Who found it.** Independent testing.

**How it showed.** A restarted notary-only node was ready at once, and stayed so while its peer port was shut.

**What caused it.** It saves no manifest, and the one that it was installed with gave it no seat. So none of its seats was waiting.

**How it was fixed.** A node with no seat is ready only while it sees a peer that serves, and none with a later manifest. Seats are counted from the manifest, and not from the replicas that have been made so far.

**What that cost.** A node that holds nothing is not ready before `init`, or while it is cut off.

**Which test shows it.** `an_added_node_is_not_ready_until_a_peer_confirms_that_it_holds_nothing` in `tools/cli/tests/http.rs`.
