# A held SET NX took a lock after its client had released it

**Found by** independent testing of 0.4.1.

**How it showed.** `SET lock mine NX` was `UNCERTAIN` at a paused node. `DELIFEQ` said 0, and the lock appeared when the node woke. So did a field after `HDEL`.

**The cause.** A change that found nothing to do stored no record, so nothing outranked the held write.

**The fix.** The held write now needs [an offer](offers.md). In case it has accepted one, a write that changes nothing stores a record above any reservation.

**The tests** are `testing/bugs/mended/held_change_replaces_later_write.py` and `a_write_that_changes_nothing_shuts_out_one_that_was_given_up`.
