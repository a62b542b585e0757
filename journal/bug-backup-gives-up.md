# An import or an export gave up on a cluster that served

**Found by** independent testing, six times.

**How it showed.** Over a link of 10 or 20 Mbit/s, both failed after about 35 s. So did the export of a shard with 500,000 long keys. One lost register, with one node off, ended an import or an export with `--skip-lost`. A reset ended either at once.

**The cause.** They kept 2,048 operations under way whatever the pace, so those timed out and were sent again behind themselves. They waited for the oldest first, and ended when any one had failed for 30 s. A halt was taken as final. A late listing was asked for again from its first key, and both chains of pages then ran on.

**The fix.** [The window](../tools/cli/src/registers/window.rs) seeks the size at which operations take half the time that they can spare, and takes results in any order. Repeats have room of their own. A line that keeps failing is named and passed over. A listing goes on from where each member was.

**The cost.** A shard that really is halted is reported after 30 s, and not at once.

**The test.** `a_window_fills_a_narrow_or_distant_link_and_nothing_times_out` beside the window, `an_import_sits_out_a_halt` in [backups.rs](../tools/cli/tests/processes/backups.rs), and `a_listing_that_is_late_goes_on_from_where_it_was_and_only_once` in [reads.rs](../enclave/core/tests/coordinator/reads.rs).
