# An import or an export that was suspended gave up

**Found by** independent testing.

**How it showed.** Both were stopped for 35 s by a signal. On waking they failed, and blamed a cluster that had no fault.

**Cause.** They counted their own pause as the cluster's silence, so the first refusal used up their patience.

**Fix.** One attempt or wait counts for at most the deadline of an operation and the pause after it. So does an attempt to connect.

**Cost.** None is known.

**Test.** `an_import_that_was_suspended_has_its_patience_left` in `tools/cli/tests/processes/backups.rs`.
