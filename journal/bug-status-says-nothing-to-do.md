# `pawl status` said that there was nothing to do while a shard could not heal

**Found by** independent testing.

**How it showed.** Full disks kept recoveries from ending, and the status showed their alarms but advised nothing.
And on a starved machine, members that waited for `pawl readmit` went back to recovering for about a second, which failed the audit's `readmission`. That run's logs are lost, but a cut of two seconds between such members and one of their two witnesses shows the same.

**Cause.** The advice counted every member in sight as on its way. A member that has not heard a witness for 1.6 s rightly says that it lacks witnesses, since that is how a halt is found, and it says so until its link is back. The status waited for such links only if they kept serving members apart.

**Fix.** The status counts only the members that hear their witnesses and can flush. If those are no write quorum, it names the links or the disks. It first gives such links a second to come back, as it does the others.

**Cost.** The status takes a second longer while such a link stays cut.

**Test.** `members_that_cannot_hear_their_witnesses_are_not_said_to_need_nothing` in `tools/cli/tests/processes/advice.rs`, and `status_names_the_disks_that_keep_a_shard_from_healing` in `full_disks.rs`.
