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

Each step still waits for that node. To go on with a write quorum's answers would be quicker, but a healthy node that is a moment late could then miss its vouch, and have to recover.
