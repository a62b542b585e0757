# A salvage gave way to the clients that were waiting for it

**Found by** independent testing.

**How it showed.** Nine nodes, 20 ms apart, took 27 s to salvage 5,000 registers in 512 shards.

**The cause.** Only a member that was copying from witnesses counted as urgent. A fenced one asked a busy peer for one page at a time, though the salvage itself made that peer busy. And a page of ten registers took as much of the window as a full one.

**The fix.** Any member that is working toward a shard that takes no writes is urgent, and gives way to no load. A page counts by its shard's size, down to a sixteenth.

Urgency alone was worse on three shared cores. The recovery loops then polled hundreds of waiting shards at each pass, heartbeats came late, and the command gave up, saying that the nodes were cut off. So a pass skips shards that await a page, repeated orders no longer each cause a review, and a salvage heeds broken links only once it has gained nothing for 1.5 s.

**The cost.** Other shards' reads may be slower during such a recovery. A salvage across a real cut fails 1.5 s later.

**The tests.** `nor_does_it_give_way_to_a_peer_that_sheds_load` and `the_pages_of_small_shards_share_the_room_of_one`, in [page_window.rs](../enclave/node/src/state/page_window.rs). No test in CI times the whole salvage.

**What is left.** With nine nodes on three or five shared cores, a probe had written to every shard 6.7 to 11.8 s after the command, though each of its writes that began after 10 s succeeded. In one of the slowest runs the leases took 0.8 s, the fences about 2.5 and the gathering 4.5, with the cores 96% busy. Longer pauses between the loops' passes gained nothing.
