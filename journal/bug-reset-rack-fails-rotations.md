# A rack whose links were reset failed rotations through the proxy

**Found by** independent testing.

**How it showed.** One rack of three lost its peers by resets, while a proxy still reached every node. In 3 of 12 such cuts, some of 250 `PAWL.SET`s got `TRYAGAIN` after 1.8 s, though the other two racks took writes.

**The cause.** The rack's nodes advised their clients that everyone else was away, and that they themselves were well. A client that had last heard from one of them sent its next copy to that rack too.

**The fix.** A node that could not read half of the shards without its absent peers, and could write none, says at once that it is away, and says nothing of the others. Advice refuses nothing, so it need not [wait until they are lost](bug-cut-off-node-keeps-clients.md).
No rotation then failed in 36 cuts.

**The cost.** If those peers are really dead, clients find that out for themselves.

**The test** is `a_rack_whose_links_are_reset_says_at_once_that_it_is_away_and_blames_nobody`, in `enclave/core/src/flow/timing/heartbeat.rs`.
