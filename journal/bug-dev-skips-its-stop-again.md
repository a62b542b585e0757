# `pawl dev` skipped its planned stop in two more ways

**Found by** independent testing.

**How it showed.** After a `pawl reset` had been interrupted, one Ctrl-C killed five nodes that remembered everything. And under `timeout` it sometimes ended with no stop. Each time the next run needed a salvage.

**The cause.** A stop is refused while a reset is on record, and `pawl dev` gave up on that. It also took the frozen shard for a hopeless one, and did not start the nodes that were missing.
`timeout` sends its one signal twice, to the command and to its process group, which passed for a second Ctrl-C.

**The fix.** It starts the missing nodes of a shard that seems halted too, and puts such a reset in force before it stops, as the next run would have. A signal counts as a second one only if it comes a second after the first.

**The cost.** Two quick presses of Ctrl-C no longer kill the nodes. It takes another, if the stop has not ended by then.

**The tests.** `ctrl_c_after_a_reset_that_was_cut_short_keeps_the_data`, `a_signal_that_comes_twice_at_once_is_no_second_ctrl_c` and `a_second_ctrl_c_does_not_wait_for_the_stop`, in `tools/cli/tests/processes/dev.rs`.
