# A status was accepted with too few or too many rolls

**Found by** the fuzz target `peer`.

**How it showed.** A status decoded, and then encoded to other bytes. No node sends such a status.

**The cause.** The lists of rolls and fingerprints that follow a status were paired with its reports, and whatever did not pair was dropped.

**The fix.** A status is refused unless those lists are just what its sender would have written.

**The cost.** The lists are built once more for each status that is received. We did not measure that.

**The test.** `a_status_is_refused_unless_it_has_a_roll_for_each_report`, in [frames.rs](../enclave/wire/tests/frames.rs).
