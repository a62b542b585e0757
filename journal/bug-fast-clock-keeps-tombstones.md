# One past clock error made a shard keep all its later deletes

**Found by** independent testing of 0.4.1.

**How it showed.** A proxy that was a year fast wrote once. After a planned stop, 100 of 100 new deletes were still remembered 100 s later.

**The cause.** The collector read a tombstone's counter as its age. New keys took counters above the horizon, which had outlived its epoch a year ahead.

**The fix.** A tombstone is due once the last period's scan has seen it. The counters of earlier epochs no longer raise new ones.

**The tests** are `tombstones_go_though_a_wrong_clock_has_put_every_counter_ahead` and `a_counter_that_is_far_ahead_spreads_to_no_later_epoch`.
