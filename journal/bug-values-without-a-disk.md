# Values were lost within the dynamic bound

**Found by** independent testing.

**How it showed.** A shard never lacked a read quorum, and yet acknowledged registers got `LOST`:

- after all five disks were rolled back, which `pawl chaos` reported as "No acknowledged write is lost";
- after two notaries restarted in a rack outage, or a coordinator paused, and then two disks were rolled back;
- after one disk was wiped while every node was ready, because the other four had only tags, and searched slowly or not at all;
- after a `stop` and a `resume` that both succeeded.

**The cause.** A notary voted with tags and no values, and a replica could serve with such a bare tag. So a value had fewer copies than its quorums
suggested. Digests cover only tags, so nothing that compared them saw the difference.

**The fix.** A notary keeps every value, and every transfer copies values. Nothing makes a bare tag any more, so the argument that a holder keeps a record's tag now
covers its value. The release of values is gone. We did not mend each way in which a value was released too soon, since five old disks would have lost it all the same.

Bare tags remain in a cluster that has run release 0.2, and these rules are for them:

- A transfer lists every bucket in which its target has a bare tag, whatever the digests say. So a recovery or a `stop` takes every value that its sources have.
- Notaries search for values as replicas do, and a member searches a peer again as soon as that peer lacks fewer.
- A node is not ready while it lacks a value that another member may have. `pawl status` names such members, the notaries of 0.2, and the nodes that an upgrade will take past their `--max-memory`.
- A stop records how many values it lacked, and a resume takes no disk that lacks more.
- A later write of the bare tag's own epoch mends it in a later epoch too. So does the very record, if an abandoned salvage has lifted it.
- A coordinator never tells an old notary to forget. Replicas still answer when one asks, or it would ask about every value every second.

**What is left.** A `resume` of a stop that lacked a value overwrites a disk that has only a later, unfinished write of that register. Bring such a disk back after the resume, or before the stop.
A read still needs one replica that serves, though two notaries now have the value.

**The cost** is memory: eight copies of the data where there were five. In a trial of this change, all the nodes of the full-size `zone-outage` peaked at 17.4 GiB in place of 12.7, and at 82 GiB in place of 53 in
`undeclared-rack` with every value at 4 KB. A notary that restarts fetches its shards whole, and a `resume` or a `salvage` waits for that. One at its quota refuses writes that need more room whether or not a rack is off.

**The tests** are `kept_values.rs` and `upgrades.rs` in `testing/sim/tests/scripted`, `pawl chaos all-five-old all-five-empty`, and the audit's `lost-registers`, `all-lost` and `last-disk-away`.
The simulator now accepts no bare tag at all, unless a run begins with notaries of 0.2. It imitates those and upgrades them, and accepts no loss once every member has had every value.

The search for bare tags and its tests [have since been deleted](inert-bare-tags.md).
