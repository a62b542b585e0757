# With no fault, a SET left a racing DEL uncertain

**Found by** independent testing. It came with [the fix of `DEL`'s count](bug-del-miscounts.md), so no release had it.

**How it showed.** Three clients sent `SET`s and `DEL`s of one key to three nodes at once. Of 1,515 `DEL`s, 40 were `UNCERTAIN`.

**The cause.** A blind `SET` records no parent, so it hides what became of an attempt below it. It stays blind if its query finds no promise. That query may come just before the promise, or go to two other replicas.

**The fix.** A blind write bids 0.1 s behind the clock, so a change that it has missed outbids it, and it goes on as a change. A replica that stores a change also counts that as a promise. With only the first rule, 9 of 1,417 `DEL`s were uncertain among 15 clients. With both, none of 3,937 was.

Ordering the `DEL` just before the `SET` fails on paper, since two `DEL`s could then count one value.

**What is left.** It can still happen if a node stalls, clocks differ by 0.1 s, or a restart has just put the counters ahead of the clock.

**The test** is `a_blind_write_does_not_hide_what_became_of_a_delete_that_it_raced` in [offers.rs](../testing/sim/tests/scripted/offers.rs).
