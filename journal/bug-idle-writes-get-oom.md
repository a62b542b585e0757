# Writes that change nothing got OOM at the quota

**Found by** independent testing. No release had it.

**How it showed.** At `--max-memory`, a `DELIFEQ`, `HDEL` or `SET XX` of a missing key got `OOM`, where 0.4.1 said 0 or nil.

**The cause.** Such a write now stores a tombstone above [any late write](offers.md), and that counted as growth.

**The fix.** A record that holds no write may use the margin above the quota. Once the margin is spent, these writes get `TRYAGAIN` until the tombstones are forgotten. [A later fix](bug-idle-writes-fill-the-quota.md) made such records rare.

**The test** is `a_full_shard_answers_a_write_that_changes_nothing_and_still_shuts_out_a_late_one` in [offers.rs](../testing/sim/tests/scripted/offers.rs).
