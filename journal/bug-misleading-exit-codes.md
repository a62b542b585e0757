# Exit code 1 hid a lock that was taken, and a read that had failed

Found by independent testing. With its output on a full disk, `pawl set --if-absent` took the lock and exited with 1. `pawl get` exited with 1 both for no value and for a cluster that was down.

**Cause.** Every error but `UNCERTAIN` had that code, even the failure to print `OK`.

**Fix.** `set` and `del` exit with 0 once the write is confirmed. `get` keeps 1 for a read that found no value, and gives 3 for any failure. A new code for no value would have left scripts that test for 1 as wrong as before.

**Cost.** None.

**Test.** `the_exit_code_of_a_read_or_a_write_says_what_became_of_it`.
