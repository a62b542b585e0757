# Checkers that see counts and late writes

**The problem.** Independent testing of 0.4.1 found [wrong counts of `DEL`](bug-del-miscounts.md) with no fault at all, and [held writes that replaced later ones](bug-held-change.md). Our checkers had passed both.
They threw the count away, and let an uncertain write land at any later time.

**The rules.** A delete that counts 1 found a value, and one that counts 0 found none.
A write with no version that the library or a proxy ended as `UNCERTAIN` cannot follow a write that began afterwards and was acknowledged, even one that changed nothing.
A node's `UNCERTAIN`, and a stock client's own timeout, still promise nothing. The library's `set` and `pawl del` give no count.

## `pawl check`

It places each write as early as it can, and never searches. Both rules break that: a later delete may need the value, and an early write may shut out a delete that was given up.

| Option | Why not |
|---|---|
| End a write when it is given up | It may rightly land later, if nobody else writes |
| End it when the next write is acknowledged | It could still be placed just after that write, which is the bug |
| The search of `changes.rs` | It suits a few clients, and a hot register has hundreds at once |
| Deadlines for deletes within the greedy order | On paper it spent the wrong delete first, and convicted a right history |

So a count of 0 is a read of nil in the old order, and [a second pass](../testing/check/src/register/lifetimes.rs) holds what every valid order must meet. It can miss a wrong answer, but invents none.
Against a search of every order, on 200,000 small histories, it convicted no right one, and missed 30 of the 3,883 that only the new rules forbid.
Our first version did convict right ones. It ended a given-up delete's nil at the next delete, which leaves nil in force.

The outcomes are three new variants at the end of an enum, so the files of 0.4.1 are read as before.

## The audit

Its search is exact, and agrees with a search of every order on 40,000 small histories. It had one search for plain registers and one for conditions. Only the second is left, so the rules are written once.
Rivals now race `SET`, `DEL` and `UNLINK` on registers of their own, and the scenario `given-up-write` holds a proxy's writes.

## Both convict 0.4.1

The nodes and proxies were those of `0eed4666`. Each row is one run, and the same run passed with the fixes.

| Run | Registers convicted | For |
|---|---|---|
| `recorded_writes_break_the_rules.py`, its counts | 3 of 4, in 3,634 operations | Two deletes counted one value, and a write vanished that no delete counted |
| The same script, its held writes | 18 of 20, in 722 operations | A hash write that was given up after 2.0 s replaced one that began at 5.2 s |
| `testing/audit/run --only given-up-write:w4` | 4, in 42,446 operations | It shows three: `SET NX` after `DELIFEQ`, `HSET` after `HDEL`, and one on which `DEL` races other writes |

To repeat the first two, set `PAWL` to the old program, and give the script `--recorder=` with a new one.
The script convicted nobody until the delay began at the moment of the load. A proxy that has noticed the silence refuses its writes cleanly.
