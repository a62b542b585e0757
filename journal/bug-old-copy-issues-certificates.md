# An old copy of the operator's folder can still hand out dropped keys

**These are open.** Independent testing found them, in the fix for [stale copies](bug-stale-copy-hands-out-keys.md).

| How it showed | The cause |
|---|---|
| `certificate --install` in a copy from mid-rotation made files with which a node could not restart | It asks no node, and `status` does not show a node's refusal of its files |
| So did `certificate --node`, in a copy that a whole rotation had shut out | No node reports to that copy, so the check passes |
| A refusal advised giving the nodes that copy's files. After a restart, a node had a forgotten disk key again | The check names only the first change that the copy has missed, and `--finish` returns before it |

**The tests.** Their scripts are in [a patch](patches/open-bug-scripts.patch), and not yet in CI. The seeded chains replace the second copy after every rotation, and so cannot reach these.
