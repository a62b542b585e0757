# The operator's commands on large or starved nodes

## Copies of the tables

**The problem.** With 32 million registers a node, independent testing saw `pawl stop` fail and leave all 200 shards halted. The order to gather cloned every table,
in one turn of the status loop, and the operator gives up on a node that is silent for 3 s.

| Option | Why not, or why |
|---|---|
| Wait longer, or clone in turns | The copy would still take the memory |
| Move the table | A member needs two: one on offer to the others, and one that it gathers into. A notary keeps a third |
| Let copies share each bucket until one changes it | Chosen. A copy costs 256 pointers. A lookup follows one more pointer, which we have not measured |

Four other steps went through a whole shard under its lock: dropping what no source has, taking back a half-finished gathering at a new fence, a salvage's search for rivals, and a lift that finds nothing to change.
Each now takes turns of about 8,000 registers, or one bucket if that is more. A turn at each poll would have been one in 100 ms, so a member says when it wants another. What a vouch leaves behind is freed by another thread.

A salvage still holds a shard's versioned records twice. Shards [took turns](bug-salvage-doubles-memory.md) only under `--max-memory`, and now always do.

These are single runs, of five nodes on four cores of a busy machine, with at most 1% stolen. Each node had 3 million versioned registers of 64 bytes in 200 shards, and no quota.

| Command | Status loop's CPU, before and after | Growth in memory | Time |
|---|---|---|---|
| `stop` | 0.24 s, 0.02 s | 180 MiB, 3 MiB | 1.5 s, 0.9 s |
| `resume` | 0.34 s, 0.03 s | 69 MiB, 9 MiB | 1.0 s, 0.3 s |
| `salvage` | 0.97 s, 0.16 s | 433 MiB, 89 MiB | 9.6 s, 12.6 s |

We did not measure the changes one by one, or repeat the run with 32 million. A node with a single shard of 600,000 still grew from 173 to 305 MiB in a salvage.

## Waits

A command waited 50 steps for a late member, which was meant to be 1.5 s. But a step waits up to 1 s for its slowest answer. With one node that ran for 4 ms in every 800, a resume refused reads for 17.4 s.
With waits counted in time that is 4.7 s, and it is 7.1 s for a salvage and 7.4 s for a reset. [`starved_node_holds_up_resume`](../testing/bugs/mended/starved_node_holds_up_resume.py) measures it.

Each step still waited for that node. Cells then added polls, and a wait for every process to be admitted, so CI once measured 10.2 s against the script's 10.

Now [a node whose last answer took over 0.4 s](../tools/operator/src/fleet/stragglers.rs) is waited for only 0.1 s after the others, if those have a write quorum of every shard and can admit in every cell. The waits for admission and for a manifest pass it over, and so does an attempt of a resume or a reset.
A stop still takes it in, since its disk would otherwise not match. The grace for absent nodes also counts from the last arrival, and no longer from the end of the first survey.

| Seconds for which reads were refused | Before | After |
|---|---|---|
| Resume | 7.8 to 8.8 | 0.9 to 3.0 |
| Salvage | 8.6 to 12.7 | 0.9 to 1.6 |
| Reset | 0 to 9.5 | 0 |

Each is four runs of debug builds, alternately, on two cores of which a fifth was stolen. We did not measure the parts of the change apart. With the node frozen, a resume refuses reads for 4.1 s, and did for 5.2.

To go on with any write quorum's answers would be simpler, but a healthy node that is a moment late could then miss its vouch, and have to recover. So a node's first late answer is waited for as before.
