# DEL said 0 and removed an acknowledged write

**Found by** independent testing of 0.4.1.

**How it showed.** In about half the races of a `DEL` with a `SET` at another node, the `SET` got `OK`, the `DEL` said 0, and the key was gone.

**The cause.** A delete counted what its query saw, but had no promise. Another write could complete between that query and the tombstone, and rank below it.

**The fix.** A delete is a change, and runs under a promise. It costs what a conditional write does.

**The tests** are `testing/bugs/mended/del_miscounts_in_a_race.py`, in which 222 of 400 races were wrong before the fix and none after, and `a_delete_counts_what_it_removes_whichever_write_it_races`.
