# Sending a plain write again

**The problem.** Independent testing found two more ways for a plain `SET` through the proxy to end `UNCERTAIN` on a shard that took writes.
An idle proxy used a connection to a machine that had lost power 20 s before. And a stopping node that had ever taken a forwarded write kept its connections open and unread for a second.
Both came down to one rule: a plain write had only one copy, because each coordinator drew the last part of its tag.

## Options

| Option | Result |
|---|---|
| Mend each cause: doubt every connection after an idle spell, and close a stopping node's connections once they are answered | Kept, since each is a line or two and avoids a lost copy. Not measured alone. Neither helps when a node dies under a write |
| Let the client choose the whole tag | Not built. A faulty client could give two values one tag, and replicas would then differ for good |
| Make the writer a keyed hash of the client's nonce and the value | Chosen. Every copy is one record, as with `PAWL.SET` |

[The protocol](../docs/protocol/late-writes.md#reads-and-versioned-writes) has the rules. We had foreseen those on guesses. Three more came from asking what else had relied on a single copy:

- A write that shared a round with another of the same counter could later win the tie through its other copy.
- A new guess could be acknowledged on a late copy of an old write, and so be lost.
- A second copy of a `DEL` would find the first one's tombstone, and count 0.

## When to send the second copy

These are sums over seeds 1 to 6 of `pawl-sim crowd stall --seconds 1` and `pawl-sim crowd zone-frozen --seconds 2`. The counts repeat exactly.

| A plain write whose node is late | Requests failed in the stall | Uncertain writes with a zone frozen |
|---|---|---|
| Is never sent again | 861 | 194 |
| Probes that node and another at once, and is sent again if the first seems dead | 1,522 | 34 |
| The same, but probes only after 0.9 s | 939 | 45 |

The second row was our first try, and failed `a_stall_is_soon_forgotten`. In a stall every write is late, and the probes lengthened the queues. We chose the third.
We did not try hedging to a second live node, as a versioned write does, since two copies out keep a wrong guess from being corrected.

## What is left

A guess whose first copy is lost, and whose second finds a higher record, is uncertain. That record may be from before the write began or from after it took effect, and nothing tells which. A peek before every plain write would remove the case, for one more round trip on each.
On a shard that only reads, a plain write is now tried for 1.4 s before it is refused, and not just once. A node that forwards a write still sends one copy.

## A proxy that stayed with a cut-off replica

The client chose a node without a replica only if it was connected to no replica. So one reachable replica that was cut off from its peers got every request, and refused them all.
The client now turns to the other nodes whenever each replica in reach has refused lately or is away.
