# Restarts hid an abandonment from a paused move

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** A move's command was paused at Committed. A colleague signed an abandonment and died before sending it, and the nodes restarted in turn. The command woke, and signed Handover over a Committed that the abandonment outranked. Had that then reached the old members, they would have taken writes which the new ones never saw.

**The cause.** The command took itself for the last signer if no node knew of a later date. A node forgets those when it restarts.

**The fix.** Only the processes that heard of the command's own signature count, and they must be a write quorum of some shard. Every later signature has met one of them. Otherwise the command signs again.

**The test.** [`restarts_hide_an_abandon`](../testing/bugs/mended/restarts_hide_an_abandon.py).
