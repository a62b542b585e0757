# With no fault, a SET left a racing DEL uncertain

**Found by** independent testing. It came with [the fix of `DEL`'s count](bug-del-miscounts.md), so no release had it.

**How it showed.** Three clients sent `SET`s and `DEL`s of one key to three nodes at once. Of 1,515 `DEL`s, 40 were `UNCERTAIN`.

**The cause.** A blind `SET` records no parent, so it hides what became of an attempt below it. It stays blind if its query finds no promise. That query may come just before the promise, or go to two other replicas.

**The fix.** A blind write bids 0.1 s behind the clock, so a change that it has missed outbids it, and it goes on as a change. A replica that stores a change also counts that as a promise. With only the first rule, 9 of 1,417 `DEL`s were uncertain among 15 clients. With both, none of 3,937 was.

Ordering the `DEL` just before the `SET` fails on paper, since two `DEL`s could then count one value.

**After a restart or a move** it still happened, since those put the minimum ahead of the clock, and no write can bid behind that. It broke the promise that they leave no racing write uncertain.
A `SET` now goes on as a change while that is so, which is for up to 1.8 s in a shard that has lately had changes or relayed writes. That can cost a stock client's `SET` four more rounds.

These are the uncertain writes in 100 seeds of each of three restarts and three moves, with `pawl-sim races --deletes of-new-keys`. There are about 630,000 writes.

| Rule | Uncertain |
|---|---|
| Replicas remember through a move that the key has had changes | 163 |
| Changes also bid 1 ms above the minimum | 16 |
| In place of both, no write is blind while the minimum is ahead | 0 |

**What is left.** It can still happen if the `DEL`'s own node stalls or fails, or clocks differ by 0.1 s.

**The tests** are `a_blind_write_does_not_hide_what_became_of_a_delete_that_it_raced` in [offers.rs](../testing/sim/tests/scripted/offers.rs), and `no_set_leaves_a_delete_uncertain_in_a_restart_or_a_move` in [races.rs](../testing/sim/tests/races.rs).
