# A crash left an unmarked gap in the audit log

The known issues admitted it. A crash loses the last lines, and a reader had to pair each node's `start` and `stop` to notice.

**Cause.** A starting node did not read its log.

**Fix.** It looks for its own last line in the file's last megabyte. Unless that is a `stop`, the `start` has `after_gap`. We added no event, since programs may know them all. We kept no mark in the state folder, which a notary lacks and a replaced disk loses.

**Test:** `a_start_records_a_gap_only_if_that_node_did_not_stop`.

## What is still open

The lines are still lost, as [`crash_loses_audit_lines`](../testing/bugs/crash_loses_audit_lines.py) is expected to show.

**We built a fix, and undid it.** A worker held each successful write's outcome until the log's thread had flushed its line. So that a full or hung file would stop no write, none waited once a batch had taken over 0.2 s.
With a quick disk, each of 50 writes was then in the file before its reply. But the script above still showed the bug, since its file is slow. And independent testing found that a log whose flushes take 50 ms had a pipeline of 40 writes of one key refused in part.

**No fix keeps the promise that no request waits for the log.** If a reply may leave before the file has the line, a power cut in between loses it, and every node's memory too. The state folder cannot stand in: it may be rolled back or emptied, and a notary has none. If the reply must wait, a full or hung file stops every write of its node.
Independent testing built that form: a write whose line is late ends `UNCERTAIN`. None of its 4 writes was then acknowledged without a line. So this is a choice between two promises, and not a proof that the lines must be lost.
