# A horizon hid a reservation, and a lock was taken a minute late

**Found by** independent testing.

**How it showed.** A `SET NX` was stored only at its own node, and ended `UNCERTAIN`. Once the shard's horizon had passed it, a `DELIFEQ` answered 0 and stored nothing. After the network was mended, 9 to 14 of the locks were held.

**The cause.** A horizon counted as a record that outranks the reservation. But it rests on the promises of a read quorum, and only keeps a record from completing under its own tag. The sweep stored the value again under a higher tag, with a read quorum that had no horizon.

**The fix.** `Seen::buries` counts no horizon. A write that changes nothing stores a tombstone for a missing key, whenever a reservation may concern it. Without a write quorum it is refused.

**The cost.** A replica cannot tell which key a lost reservation was for, and the horizon was all that ended those. So after a restart, a move or a write that was given up, every `DELIFEQ`, `HDEL` or `SET XX` of a missing key costs what a `DEL` does, until the next epoch. That [used to last a minute](bug-idle-writes-fill-the-quota.md). The tombstones are forgotten as usual.
Independent testing showed this at once, and [`failed_conditions_store_for_ever`](../testing/bugs/failed_conditions_store_for_ever.py) is expected to show it.

**What could end it.** None of these was built.

| Option | Why not |
|---|---|
| Count a horizon that a write quorum shows in one query | A replica may answer, restart, and recover from two that have not yet raised theirs. A finisher may also have copied the record above the horizon, with no reservation |
| Ignore a record that a read quorum of the replies lacks | The record may be on three of the four that reply, while the horizon came from the other two replicas |
| Store and confirm "my horizon is at least this", as a limit is | A member keeps an unsettled record below its horizon, and a recovery copies it back to those that lacked it |
| Confirm also "I hold no unsettled record below it", and have finishers reserve and query a write quorum | We found no flaw. It needs a new figure in the limits, and an argument for moves, notaries and members that hold their horizons back |

**The tests** are `a_horizon_hides_no_reservation` in [late_writes.rs](../testing/sim/tests/scripted/late_writes.rs), and [`horizon_lets_late_lock_through`](../testing/bugs/mended/horizon_lets_late_lock_through.py). Its `DELIFEQ`s are now refused until the network is mended, so it sends them again then.
