# One client's clock or counter let held writes win in a whole shard

**Found by** independent testing of 0.4.1.

**How it showed.** After one write by a proxy that was an hour fast, or by a user who forged a counter of 2^63, other clients' held writes replaced later ones.

**The cause.** A client's stamp became a promise, and then the shard's minimum. Every later counter was ahead of the clocks, which had been all that ranked a new write above a held one.

**The fix.** Clients give no counters. One that names a proposal, to accept [an offer](offers.md) or to ask after it, only has it compared with others.

**The tests** are `testing/bugs/mended/held_change_replaces_later_write.py`, which has a fast proxy, and `a_clients_wild_counter_reaches_no_replica_and_frees_no_held_write`.
