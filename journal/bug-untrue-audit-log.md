# The audit log had wrong times and false refusals

Found by independent testing. A node whose clock was corrected after its start dated writes an hour off. Idle proxies of a confined user were logged as outside their prefixes. A watch that a revocation ended had no line, and `pawl history` listed `pawl watch`.

**Cause.** The node's own time is its start plus a monotonic clock. The library tests a node with a peek of the empty key. The other two were omissions.

**Fix.** Writes and refusals are dated by the calendar, and that peek is not logged. A real read of the empty key still is. Each user's refusals are also limited to 1,000 in ten seconds at a node. That bounds the rate, but a file that is never rotated still fills its disk.

**Cost.** One reading of the clock for each write. It was not timed.

**Test.** `testing/bugs/mended/audit_log_is_untrue.py`, `a_watch_that_is_refused_or_ended_by_a_revocation_is_logged`, `no_command_of_a_client_is_recorded` and `a_users_refusals_are_limited_and_hide_nobody_elses`.
