# In a cluster of over 128 nodes, a dead node stayed in most slot maps

**Found by** independent testing.

**How it showed.** With 132 nodes, 117 of 131 maps still gave slots to a dead node after 30 s. Cluster clients failed to read a key until they happened to ask one of the few nodes that knew.

**The cause.** In so large a cluster a node watches only those that it shares a shard with, and took every other to be well.

**The fix.** A node already asked each of the others for its status once in 4 s. It now leaves one out of its map when that link fails, when the answer is 1.6 s late, or when the node says that it is stopping. The next answer puts it back.

**The cost.** Nothing more is sent. A node that falls silent stays in those maps for up to about 6 s, where its watchers need half a second. One that returns is missing from them until it is next asked, and its slots stay with the other replicas meanwhile.

**The test** is [`large_cluster_maps_keep_dead_node`](../testing/bugs/mended/large_cluster_maps_keep_dead_node.py). In one run a frozen node left the map after 5.5 s, and a killed one at once.
