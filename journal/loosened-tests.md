# The loosened tests, judged

Each of these changes made a test demand less, and none had had an independent check. They were judged in a review that had no part in the tests or the changes.

| Commit | What it loosened | Verdict |
|---|---|---|
| `c7f9999a` | The bug scripts planned with `--trust-single-copies` | **Put back.** They plan with the defaults. The few that need the flag say why. Most of those restart more nodes than heal without `pawl readmit` |
| `c7f9999a` | `total-rollback` and `write-in-outage` demand less with leases | **Stands.** Both still run whole with `--trust-single-copies`. The runs with leases are added ones, and restart half of the voters, which is past the stated bound |
| `1fcab84f` | An open bug's script passed either way | **Put back.** It must show |
| `1fcab84f` | `mutations/run --check` compiled nothing | **Replaced.** It compiles every mutation. It at once found one that did not compile, so that no mutation at all could be run |
| `66b76b02` | A scan waits for idle links | **Stands for its own bug,** which needs no catch-up. But the case that it left out is [open](scan-during-a-catch-up.md), and CI does not play it |
| `4aa6e1dc` | A lease test reconnected until it worked | **Replaced.** The old test was wrong, since a node may hold its lease before it takes clients. Now the node must be ready within 10 s of the cut's end, and its first connection must then serve |
| `c0a9e45d` | A run no longer turned clocks back | **Put back,** and it passes. The mutation rightly stays with the versioned write, since any plain write outranks an earlier epoch |
| `43ed62c1`, `4e700f5f` | An overtaken versioned write may be uncertain | **Stands.** A higher version must have been first acknowledged while it was under way, in a fault. Nothing then shows whether it was ever in force, so `OK` and `STALE` could each be false |
| `52b81bd8` | The same in the crowd | **Replaced** by that rule. It had been enough that a higher version was sent, even if it was refused, or complete before the write began |
| `52b81bd8` | Floods are held to fixed rates | **Stands, and is higher.** The old bar was 95% of what 1.4 times the load was served, so at most 19,000 reads and 950 writes a second. The new one is 27,000 and 1,000 |
| `9fb111e3` | A node's processes need not act in the order of their numbers | **Stands.** A readmission may reuse lower numbers. What safety needs is that none answers after its successor, and that is asserted |
| `e0de40e5` | A salvage may revive an attempt that lost | **Stands.** It applies only past the static bound, where nothing is promised, and only to a write whose record was sent |
| Older | The audit's `serves` ignored plain writes through a proxy or a cluster client | **Put back.** Only [a change that a plain `SET` hid](offers.md#what-is-left) is excused. That now includes `DEL`, but at a node it needs a third write too |
| Older | The seeded runs allow nine undecided registers | **Too loose, and not mended.** The search gives up on eight registers in 1,400 runs. The oracle's other checks cover them, but nothing shows that they are linearizable |
| `75a8efea` | The seeded runs with held writes allowed four more | **Put back** to none, which passes |

## `mistaken-salvage`

It reported wrong answers on few cores. It waited until every disk had been rewritten before it killed the salvage, which meanwhile opened the quicker shards on old disks, as it had been told to.
The nodes' replies are now held as soon as the ledger shows a gather, and the ledger must then show no new vouch.

## Histories that fail

`pawl chaos`, the audit and the crowd kept them. The benchmarks mostly did not, so `pawl bench` now saves any history with a wrong answer by itself.
A bug script that ends otherwise than expected keeps its logs, histories and ledger, and the test of contention keeps its calls.

## Tests that failed now and then

- **`a_node_that_is_cut_off_refuses_leaves_the_map_and_comes_back`** had two causes. [One was the node's](hostile-reading-trust.md). The test also connected after the cut, and so raced the node's notice of it. With a pause of 2 s there, it got `disconnected` in place of `TRYAGAIN`. It now connects first.
- **`fast_restarts_fail_a_write`** rested on a rare race, and [now forces it](bug-restarted-peer-not-dialled.md#what-is-still-open).
- **The audit on busy cores** holds nodes to deadlines that are compiled in. We changed none of its limits, so it needs its four cores for each trial.
  On three cores of a busy machine, `mistaken-salvage:racks` gave no wrong answer, but failed in three runs of three. Twice it missed its 10 s. Each time, a halted shard was refused with `TRYAGAIN`.
  In the first run that came at the end of a proxy's pipeline of 1.06 s, which fits the refusal of writes that have waited a second. That is not mended.
