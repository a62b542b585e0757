# A passing error at start-up that deleted intact segments

**Found by** independent testing.

**How it showed.** Eight flushes failed while the only disk that matched a stop was loaded. Compaction deleted those segments, and 2,787 of 8,000 registers were lost.

**Cause.** A segment that could not be flushed was not read, and was entered in the catalog as empty. A read that failed or came back short ended the same way.

**Fix.** Such a segment is loaded. Compaction moves its records at once, and until then the log calls nothing durable, so no replica serves on the strength of it.
A segment that the disk refused to read, or that later shows more entries than were loaded, is never deleted by that run of the node.
Independent testing then found that a salvage took such a disk for a true one. So the node raises `disk-failing` until all its replicas have served, and a salvage does not count it toward its quorum.

**Cost.** After a failed flush, replicas wait for the log to be compacted up to that segment. A file that can never be read stays until the operator removes it.

**Test.** `a_segment_that_cannot_be_flushed_is_loaded_and_is_durable_only_once_it_is_logged_again` and `a_short_read_costs_nothing_and_a_failed_one_is_not_taken_for_the_end` in `enclave/disk/src`,
and `a_segment_that_was_misread_at_the_start_outlasts_compaction` in its tests.
[`salvage_ignores_unread_segments`](../testing/bugs/mended/salvage_ignores_unread_segments.py) shows that such a salvage is refused, and that a second one loses nothing once the files can be read.
