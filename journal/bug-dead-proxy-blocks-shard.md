# A proxy that died in a bulk write held up other clients' writes

**Found by** independent testing of [offers](offers.md). Release 0.4.1 did not have it.

**How it showed.** A proxy with over 512 plain writes under way in one shard was killed or paused. Other clients' writes of other keys then waited for up to 1.5 s, and some got `TRYAGAIN`.

**The cause.** An offer stays open until its deadline, and all that time its write counted among those that the shard may have under way.

**The fix.** A write whose offer has gone unanswered for 0.1 s gives up its place, and stays open. Ending a closed connection's offers would not have helped with a pause or a cut.
In five trials on the same cores, the slowest other write fell from 0.55 to 1.48 s to at most 0.03 s.

**The test.** `the_offers_of_a_dead_sender_do_not_keep_other_keys_waiting` in [offers.rs](../enclave/core/tests/coordinator/offers.rs), with a mutation.
