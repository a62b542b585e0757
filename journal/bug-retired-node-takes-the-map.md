# A node that had just been retired gave itself every slot

**Found by** the fault harness, in `grow-and-shrink` on a busy machine.

**How it showed.** At the moment of a retirement, 21 requests of every shard were cut off at the nodes that were leaving, two seconds after those had been emptied.

**Cause.** A retired node runs on until it has saved the manifest, while its peers hang up on it. It took them all for dead, and a slot with no live replica goes to the node that is asked.

**Fix.** A node that knows that it is retired takes every other active node for live.

**Cost.** Its last map may name a node that is down.

**Test.** [`retired_node_takes_the_map`](../testing/bugs/mended/retired_node_takes_the_map.py).
