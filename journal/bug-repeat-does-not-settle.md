# A `SET NX` took the lock after its repeat had shown another owner

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A node's link went bad between a query and its store. A holder's `DELIFEQ` and a rival's `SET NX` were both `UNCERTAIN` there. The rival repeated its `SET` with `GET` at another node, as the manual says, and was shown the holder. Once the link was mended, the lock was the rival's.

**The cause.** Only a relayed write reserved its proposal. The rival's record was built on the unfinished release, and both were on one node. The repeat asked other replicas, found a settled record and no reservation, and so stored nothing. The first node later finished its record.

**The fix.** Every conditional `SET` [reserves](../docs/protocol/late-writes.md#writes-without-a-version). A later write that changes nothing meets the reservation, and stores a copy above it.

| Option | Why not |
|---|---|
| Every failed `SET` with `GET` stores a copy | Each poll of a lock would be a write, and a `DELIFEQ` would still take nothing back |
| Every write at a node reserves | No other is promised to be settled by a repeat, and each would ask more replicas |

**The cost.** At a node, such a write's query goes to four of five replicas, where it went to two. Failed conditions that race each other store copies, as they do through a proxy.
Independent testing measured that pollers of a held lock are 2.5 to 5 times slower, and that the slowest took 1.56 s on nine nodes 60 ms apart. In a shard that only reads, a `SET NX` that would fail now gets `TRYAGAIN` in place of nil.

**The tests** are [`repeat_does_not_settle`](../testing/bugs/mended/repeat_does_not_settle.py), and `an_uncertain_conditional_set_takes_no_effect_after_its_repeat_has_failed` in [changes.rs](../testing/sim/tests/scripted/changes.rs).
