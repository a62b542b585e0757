# `certificate` with an empty host spoilt the operator's folder

**Found by** independent testing.

**How it showed.** `pawl certificate --host ""` signed and saved a manifest that could not be read, and every later command failed.

**The cause.** The command did not check the name, as `plan` and `add` do.

**The fix.** It checks every name before it writes anything. A wildcard may be in a certificate, but does not become an address.

**The cost.** None is known.

**The test.** `a_certificate_for_what_is_no_host_changes_nothing` in `processes/moves.rs`.
