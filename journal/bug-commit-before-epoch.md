# A commit gave up unread files before the disk named its epoch

**Found by** independent testing. No release had it.

**How it showed.** A node could not read its files, and the power failed just after [its commit](provisional-runs.md). Its disk was then `MAY BE INCOMPLETE`, and a salvage brought a deleted key back.

**The cause.** The stamp that names the epoch was logged only after the commit. A salvage believes no horizon of a disk without one.

**The fix.** That stamp comes first, and a commit waits for the log's flush.

**The tests.** [The crash test](crash-test.md) now logs a last stamp just before it asks for a commit. `a_recovery_names_its_epoch_before_it_commits` is in [copying.rs](../enclave/core/tests/replica/copying.rs).
