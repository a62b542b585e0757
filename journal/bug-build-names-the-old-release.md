# This build called itself release 0.2.0

**Found by** a reading of the runbook.

**How it showed.** The runbook says to go on once `pawl status` shows that every node runs the new release. It said "They run release 0.2.0" both before the upgrade and after it.
The metrics, `INFO` and the status page said the same, while errors told the operator to replace "release 0.2.0" with "this release".

**The cause.** The version had not been raised since the release.

**The fix.** It is `0.3.0-dev` until the next one.

**The cost.** None.

**The test.** `a_build_with_unreleased_changes_does_not_call_itself_an_earlier_release` in [upgrade.rs](../tools/cli/tests/processes/upgrade.rs).
