# A proxy's watch missed changes once its user had lost a prefix

**Found by** independent testing of release 0.4.1.

**How it showed.** A proxy's user was removed, and added again without the prefix of a watched key. The proxy logged in with the new password. `PAWL.WATCH` then said that nothing had changed, though the key had been written.

**The cause.** A node leaves out of a poll the keys that its user may not read. The proxy kept its bookmarks, so it took silence for no change, and never made the read that would have been refused.

**The fix.** A node mixes a hash of the user's prefixes into each bookmark that it gives, and out of each that it gets. Under other prefixes a bookmark names no feed. So the client reads all its registers again, and the watch gets `NOPERM`.

A client could drop its bookmarks when its password changes, but then every rotation would have every proxy read all its keys. A node could say that it had left a key out, but that would show one user when another writes.

**The tests.** [`watch_outlives_its_prefix.py`](../testing/bugs/mended/watch_outlives_its_prefix.py), and `a_bookmark_is_good_only_under_the_prefixes_that_it_was_given_under` in [direct.rs](../enclave/resp/tests/session/direct.rs).
