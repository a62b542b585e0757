# A crash left an unmarked gap in the audit log

The known issues admitted it. A crash loses the last lines, and a reader had to pair each node's `start` and `stop` to notice.

**Cause.** A starting node did not read its log.

**Fix.** It looks for its own last line in the file's last megabyte. Unless that is a `stop`, the `start` has `after_gap`. We added no event, since programs may know them all. We kept no mark in the state folder, which a notary lacks and a replaced disk loses.

**Test:** `a_start_records_a_gap_only_if_that_node_did_not_stop`.

**What is still open.** The lines are still lost, as [`crash_loses_audit_lines`](../testing/bugs/crash_loses_audit_lines.py) is expected to show. To flush each line before its reply would mend that, at the cost of a flush for each write, and of no writes while the log's disk fails. That was not built.
