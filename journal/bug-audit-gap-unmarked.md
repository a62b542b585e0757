# A crash left an unmarked gap in the audit log

The known issues admitted it. A crash loses the last lines, and a reader had to pair each node's `start` and `stop` to notice.

**Cause.** A starting node did not read its log.

**Fix.** It looks for its own last line in the file's last megabyte. Unless that is a `stop`, the `start` has `after_gap`. We added no event, since programs may know them all. We kept no mark in the state folder, which a notary lacks and a replaced disk loses.

**Test:** `a_start_records_a_gap_only_if_that_node_did_not_stop`.

## The lines themselves

A node answered a write first, and flushed its line up to a second later. So every crash under load lost lines of acknowledged writes.

**Fix.** A worker holds a successful write's outcome until the log's thread has flushed its line. Writes that wait together share a flush. If a batch takes over 0.2 s, which is what a write's deadline leaves of the promised 2 s, the writes go on without it until a batch is quick again.

**Cost.** With `--audit-log`, a write takes one more flush. The manual used to say that no request waits for the log.

**Test:** `a_write_is_in_the_log_before_it_is_acknowledged`.

## What is still open

A crash while the file is behind still loses lines, as [`crash_loses_audit_lines`](../testing/bugs/crash_loses_audit_lines.py) is expected to show.
While a file takes no line, a write is either acknowledged without one or not acknowledged. A line that is kept anywhere but on a disk is lost in a power cut of the whole cluster, and the state folder may be rolled back or emptied, and a notary has none. So the only complete fix lets a full log stop every write of its node, which the manual promises that it does not.
