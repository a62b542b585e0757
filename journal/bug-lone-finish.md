# A lone `--finish` called a working password revoked

**Who found it.** Independent testing.

**How it showed.** A `--finish` failed, and the user was then removed and added again. A later `--finish` said "revoked for good" of the only password that the new user had.

**What caused it.** The name stayed among the unconfirmed rotations, which is what lets a `--finish` be repeated.

**How it was fixed.** Adding a user forgets any rotation under that name.

**What that cost.** Nothing.

**Which test shows it.** `a_namesake_inherits_no_unconfirmed_rotation`, in `tools/plan/tests/plan/users.rs`.
