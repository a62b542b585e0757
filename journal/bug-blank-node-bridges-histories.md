# A node on an empty disk let a lost history into a restored cluster

**Found by** independent testing.

**How it showed.** After [a restore by clocks that were set back](dates-of-restores.md#a-restore-while-the-nodes-clocks-are-behind), a node of the lost history was rightly shunned. A restored node then restarted on an empty disk, and the whole cluster took the lost users, placement and leases.

**The cause.** Forks were checked only in the handshake. That node's manifest was the ancestor of both, so both sides linked up with it. It took the higher, and passed that over links that were already open.

**The fix.** A link remembers its peer's lineage, and ends when this node goes over to a rival of it.

**The test.** [`blank_node_bridges_lost_history`](../testing/bugs/mended/blank_node_bridges_lost_history.py).

## The emptied node itself

A first fix also kept a node from giving its manifest away for 10 s after it had met a fork. That went with [the ranking of histories by dates](receipts-and-histories.md#no-clock-ranks-two-histories), and the emptied node then followed whichever it met first, and was stranded.
Once lists of users named their history, the list in the first hello was enough for that. By the code, a node could also take its list from one side and its manifest from the other, and be refused by both.

One fact decides without a clock: the unrestored node has met a rival, and serves nothing. It now says so in its hello, and nobody takes up its history from it. If the restored side is halted too, the emptied node waits for the operator.
The script now also lets that node meet the lost history first. It failed in two runs of two before the change, and held in eleven of eleven after.

| Option | Verdict |
|---|---|
| No node that does not serve passes on its history | After an ordinary power cut, that is how a node with an old disk gets the manifest. Not built |
| A node that has never been admitted may go back to its plan's manifest | It would meet the same peer again. Not built |

## What is left

An unrestored node that has met no restored one since it started looks, to itself and to the emptied node, like any node of a halted cluster. One that still serves looks like any node of a sound one. The emptied node follows it, and must be emptied again.
