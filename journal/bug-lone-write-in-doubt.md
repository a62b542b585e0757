# A write with no rival was UNCERTAIN when its node stopped

**Found by** independent testing of 0.4.1.

**How it showed.** A rolling restart left about one of a proxy's writes `UNCERTAIN` for each node. So did one silent machine.

**The cause.** A conditional write was never sent twice. A `SET`'s second copy was turned down if the register had lately had a change, or a replica had just recovered, and could not be ranked again while the first was out.

**The fix.** A write that has accepted no [offer](offers.md) has stored nothing, so it goes to another node. Otherwise that node is asked what became of the offer.

**The tests** are `testing/bugs/mended/lost_node_leaves_lone_writes_in_doubt.py`, with 25 uncertain writes before the fix and none after, and the inquiries in the scripted runs of `offers.rs`.
