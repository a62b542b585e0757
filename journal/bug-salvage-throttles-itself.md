# A salvage gave way to the clients that were waiting for it

**Found by** independent testing.

**How it showed.** Nine nodes, 20 ms apart, took 27 s to salvage 5,000 registers in 512 shards.

**The cause.** Only a member that was copying from witnesses counted as urgent. A fenced one asked a busy peer for one page at a time, though the salvage itself made that peer busy. And a page of ten registers took as much of the window as a full one.

**The fix.** Any member that is working toward a shard that takes no writes is urgent, and gives way to no load. A page counts by its shard's size, down to a sixteenth.

Urgency alone was worse on three shared cores. The recovery loops then polled hundreds of waiting shards at each pass, heartbeats came late, and the command gave up, saying that the nodes were cut off. So a pass skips shards that await a page, repeated orders no longer each cause a review, and a salvage heeds broken links only once it has gained nothing for 1.5 s.

**The cost.** Other shards' reads may be slower during such a recovery. A salvage across a real cut fails 1.5 s later.

**The tests.** `nor_does_it_give_way_to_a_peer_that_sheds_load` and `the_pages_of_small_shards_share_the_room_of_one`, in [page_window.rs](../enclave/node/src/state/page_window.rs). [`small_salvage_heals_late`](../testing/bugs/mended/small_salvage_heals_late.py) times the whole salvage. On four cores a debug build took 3.5 to 4.2 s in three runs, and release 0.4.1 took 26.8 s.

**The margin.** The first script delays every packet in one Python thread, and there a salvage still took 6.7 to 11.8 s on busy cores. A profile put over 40% of the nodes' time in their status loops.
Each polled all its neighbours ten times a second, for reports that change with every page and that a fenced member does not need. It now polls at the calm pace while all its members that do not serve are fenced.
In two runs each on four cores, that script went from 6.4 and 6.5 s to 5.4 and 5.5, and one node's input from 15 and 18 MB to 10 and 11. Through the lighter relays of CI's script it made no difference.
With 90 ms between the nodes, it took 9.4 s in one run. Longer pauses between the recovery loops' passes gained nothing.
