# An old copy of the operator's folder could still hand out dropped keys

Independent testing found these, in the fix for [stale copies](bug-stale-copy-hands-out-keys.md).

| How it showed | The cause | The fix |
|---|---|---|
| `certificate --install` in a copy from mid-rotation made files with which a node could not restart | It asked no node | It compares the folder with the nodes that answer |
| So did `certificate --node`, in a copy that a whole rotation had shut out | No node reports to that copy, so the check passed | A node that runs with other keys now counts against the copy |
| A refusal advised giving the nodes that copy's files. After a restart, a node had a forgotten disk key again | The check named only the first change that the copy had missed, and `--finish` returned before it | That advice comes only once nothing else is old. `--finish` compares again when it has ended |

`--install` still takes a certificate for a rotation's new key from a copy that has missed the end. To refuse that too would leave no way on, since `--finish` wants those certificates.

One node with unknown keys does not shut a copy out, since that node may be the one with old files. A command that needs no node refuses once such nodes outnumber those that answer. Every command that takes a turn refuses once they are a majority; it used to advise starting them.

With every node off there is nothing to compare with, and both forms of `certificate` go on, as a rebuild needs. A running node that is given files which it cannot use now raises the alarm `refused-files`.

**Tests.** `old_copy_renews_dropped_keys`, `shut_out_copy_issues_certificate` and `old_finish_hands_out_forgotten_keys` in `testing/bugs/mended`, `stale_keys.rs`, and a seeded chain whose second copy misses rotations.
