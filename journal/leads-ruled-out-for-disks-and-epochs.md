# Leads about disks and epochs that were ruled out

Each came from a reading of the code.

## The host swaps the state folder while the log is shrunk or rewritten

The fear was that the compactor would delete from the new folder what it had saved only in the old one, and take the log for whole. It can do the first. But memory still has every record, and the next inspection, within a second,
finds that a segment is missing or is another file. The log is then written afresh. A crash within that second leaves a disk that the host has swapped, which the bounds already count as false, however much it lacks.

`enclave/disk/tests/log/swapped.rs` swaps in an older copy, and nothing at all, at each of the first steps of both. The folder always comes to hold every record.

## A salvage lifts a whole shard at once, and passes the log's bound

Since [lifting takes turns](bug-slow-lift.md), each turn waits while the log is over its limit. Five real nodes with 232 MiB in one shard were salvaged four times, and node 0's folder was measured every few milliseconds.
The bound was 592 MiB. A lift that began at 365 MiB peaked at 525, and one that began at 232 at 462. Undoing a salvage that was cut short does not wait, since a full disk must still be a source. [The documents](../docs/deployment.md#how-large-the-log-grows) say so.

## A forked folder takes the other copy's epoch for its own

That needs an old copy to have been used [unnoticed](bug-old-ledger-with-old-disks.md), so that both copies have vouched for the same number. The one with no stop on record then differs from a backup of the other only in a vouch,
which names incarnations that the other's fence never met. It has no digest with which to put an old state back. Its stop gathers from the members that remember, and its salvage from the disks, so both keep the other's writes.
Its next ballot is above the shared number, and shows the other copy to be old. It was not harmless [if the other had made a reset](bug-restore-unbinds-writes.md#a-salvage-from-a-second-copy-of-the-folder).

The test is `old_ledgers::a_ledger_with_no_stop_on_record_loses_no_write_of_an_epoch_that_it_takes_for_its_own`.

## A vouch that reaches two members

If the operator's command dies as it sends a vouch, two members may serve while the rest are still fenced. Two are a read quorum, so the rest give up their fences and recover from them, with no operator and nothing to fetch.
If one of the two crashes before they have answered as witnesses, the rest keep their fences, and `pawl resume` delivers the vouch.

A crash during that recovery does halt the shard, and a salvage then finds the state on every disk. That is [the dynamic bound](../docs/protocol.md#the-bounds), as after any three restarts. To keep the fences instead would leave the shard
without writes until the operator came back, every time.

The tests are `the_members_that_a_vouch_has_missed_follow_two_that_it_reached_and_fetch_nothing` and the one after it, in `scripted/stragglers.rs`.

## A status is overtaken just after a reset

The fear was that a node would take the older status for a restore, go back to its epoch, and close its connections once more. But it goes back only if one member's reports do, and those keep their order.
A status is only ever a reply, on the one link that the asker has dialled for that lane, and the asker closes that link before it dials another. The member answers from its last review, and a later review never shows an earlier state.
