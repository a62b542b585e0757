# One step's orders could outgrow a frame

**Found by** independent testing, by reading.

**How it showed.** A clone-safe vouch takes 52 bytes, and 18 more for each member. So 16,384 of them pass the 4 MiB of a frame from twelve members on, as with nine replicas and three notaries.
Four cores could not run such a cluster, so it was shown on real nodes with four fences that were made as long. The nodes hung up, and the command said that they could not be reached.

**The cause.** The operator put all of a step's orders for a node into one frame.

**The fix.** It signs them in as many parts as it takes. Each order stands alone, so nothing rested on their coming together. No format has changed.

**The tests.** `orders_that_would_not_fit_in_one_frame_are_carried_out` in [operating.rs](../tools/cli/tests/processes/operating.rs), and `vouches_for_the_most_shards_of_twelve_members_go_in_parts_that_fit` in [frames.rs](../enclave/wire/tests/frames.rs).
