# A catch-up over a narrow link gained nothing

**Found by** independent testing. Release 0.4.1 once stalled in a similar way.

**How it showed.** At 2 Mbit/s, a returning node gained at most 0.3 MB of the 13 MB that its link carried, and lost its peers about 60 times. One stall lasted a whole run of 400 s.

**The cause.** We counted the frames that reached the node. Pages were a fifth of the bytes, and two thirds were replies to its own attempts to finish abandoned writes. Busy cores only made it likelier to have any.

- The node had stored some records and missed their settles. Its peers outbid each attempt to finish one, and a query then showed it settled. The attempt ended there without telling the node's own replica, so every sweep fetched the same records again from each peer.
- A sweep began 64 KB of those at once, on the heartbeat's links, and a late query was sent again every 100 ms. The queue made the node give up its links.
- The catch-up took each late page for the fault of its peer, threw it away and turned to another. Each such departure doubles the wait, but each lost link put the wait back to 250 ms.

**The fix.**

- A coordinator that finds settled the record that it was finishing tells every member so.
- A sweep has 8 KB of records under way at a time.
- A link drops a copy of any read, query or watch's poll that it still owes a reply to, as it [did for stores](bug-burst-jams-links.md).
- A catch-up keeps its longer wait until it is done.

Without the first of these, the node kept its peers but gained only a third of what its link carried. With all, it gained 6.9 to 10.8 MB of 12 or 13, in four runs.

**The cost.** Between distant nodes, a sweep finishes only 8 KB in the time of a write. Each read and query is entered in a set on its link. If a peer drops a reply, its request is not repeated on that link for 1.8 s or more.

A record that the peers have since replaced is still asked about at each sweep, within the 8 KB, until the catch-up reaches it.

**The tests.** [`narrow_catch_up_gains_nothing`](../testing/bugs/mended/narrow_catch_up_gains_nothing.py) now makes the node miss those settles, and showed the bug in three runs of three.
The parts have `an_abandoned_record_that_is_outbid_and_found_settled_is_settled_everywhere`, `a_catch_up_whose_links_keep_failing_does_not_leave_its_peers_afresh_each_time`, and the test in `owed_replies.rs`.

## What is still open

The script failed once on a fast machine, with 2.5 MB gained of 11.5. If the 40 MB are written in under about 1.5 s, the cut ends before the links are given up. With the cut forced to end after 1.2 s, 3 of 12 runs gained under a quarter. With a long cut, none of 53 did.
We suspect that the stores which wait in those links then take the narrow one, and have not traced it. The script is unchanged, and [has left CI](timed-scripts.md).
