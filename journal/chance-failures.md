# Four jobs of CI that failed now and then

Each of these failed once, and left little but the failed request. So no cause below was seen in the run that failed.
We forced failures of the same shape, traced those, and say for each job how sure we are. Most runs used the build of `cargo build`, and all were on a busy machine.

| Job | Cause | How sure |
|---|---|---|
| `grow-and-shrink --proxies=2`: one `UNCERTAIN` write | An acceptance went to the wrong write loop | Likely. It was traced in a heavier load, where it failed lone writes of quiet keys |
| The audit's `replaced-while-running`: `TRYAGAIN` for two `SET`s of a hot key | Too few cores, and several coordinators for one key | Suspected. That failure did not come again |
| `distant_watches_only_fail`, `slow_disks_heal_late` | As their pages say | They held in every run, with the margins below |

## Write loops

**How it showed.** We gave `grow-and-shrink --proxies=2` three cores, 100 merchants and 600 writes a second, a tenth of them deletes. Hundreds of plain writes ran out of time. Most were of hot keys, but some were alone on a key with a write every second or two.

**The cause.** A node divides its shards among as many write loops as its load calls for, and reviews that five times a second. A turn that waits for a core looks like load, so on busy cores the number keeps changing. Each loop has its own coordinator.
That was harmless until [offers](offers.md), which leave a round open between two messages.

- An acceptance went to the loop that had the shard by then. That one took it for a new write, and gave way for 0.4 s to the open offer, which nobody would accept. Its own offer could meet the same fate. The sender had accepted, so it ended `UNCERTAIN`.
- A forwarded write was coordinated by the loop whose link it came by, which its *sender* had chosen. So the first replica, where a contested key's writes are meant to meet, could have a coordinator of that key in each loop. We found this one by reading.

The trace that showed it had two rounds of one key begin at one node, the second with no knowledge of the first. A move is not needed. It only takes cores, and [makes writes take promises](writes-in-doubt.md#the-causes) for a while. The code is the same in `d3928c8a`.

**The fix.** An offer names its loop, and its answer goes there. Any other write goes to its shard's loop, whichever link it came by.

| Two rounds of that load, with about 50,000 writes | Failed |
|---|---|
| Before | 648 and 807 |
| With only the rules of the next sections | 46 |
| **With this too** | **0 and 0** |

| Option | Why not |
|---|---|
| Give each shard one loop for good, or stand loops down slowly | Idle loops [cost 40% more CPU](request-cost.md#the-main-jobs-regression) |
| Send all relayed writes to the first loop | The library's plain writes could use only one core |

**The cost.** A forwarded write that comes by another loop's link crosses between threads twice for each copy. When a shard changes loops, its hot keys still have two coordinators until the rounds under way have ended.

**The tests** are `an_acceptance_goes_to_the_loop_of_its_offer_though_its_shard_has_moved` and `a_peers_writes_of_a_shard_meet_at_one_write_loop_whichever_link_they_come_by`. The simulator has one coordinator for each node, so it could not have found this.

## Proxies that left a slow coordinator

This was our first guess for those failures. It is real, and was the smaller part. The library left a coordinator for a second if a write was slow there. A hot key's writes are slow because they wait for its rounds. So the key got a second coordinator, and the duel kept both slow.

`pawl-sim races` now has `--proxies`, `--queue-ms` and `--only`. These are its failed requests in 40 seeds, with twelve proxies.

| | A: `none --only conditional --round-trip-ms 80` | B: `none --only plain --deletes of-one-key --queue-ms 150` | C: `restart --only plain --queue-ms 100` |
|---|---|---|---|
| Before | 41 | 186 | 6 |
| [Nodes forward the library's contested writes too](patches/forward-library-writes.patch) | 0 | 24 | 12 |
| No plain write leaves a node for being slow or late | 0 | 13 | 1 |
| **Only a contested key does not** | **0** | **61** | **4** |

A key is contested at a client once an offer under a promise has taken 0.1 s. The third row fails fewest, but would keep every key of a shard at a first replica that is sick. With two proxies and ten stock clients, B went from 135 to 17 in 100 seeds.

## How a write can be uncertain in a move

| Way | What we found |
|---|---|
| It runs out of time after an acceptance | All the uncertain writes of the real runs that we classified. See above |
| A versioned write is outbid by the move, overtaken, and [nobody remembers who won](writes-in-doubt.md#what-is-left) | The simulator shows it, with queues of up to 30 ms. Real nodes did not, in four rounds of 600 such writes a second on 20 keys and three cores |
| A plain `SET` hides a `DEL` | None in 480 seeds of moves with `--deletes of-new-keys` |
| A retired node exits with a copy in hand | Not forced |

For the second, a node's own next round of the key was often what overtook it. So in a move those now take turns. With twelve proxies, 150 seeds of `move-one` went from 22 uncertain writes to 11, and of `move-three` from 15 to 1.
Stock clients at twelve nodes had 44 before and after. To end those, Handover would have to wait until Committed is a deadline old. That is not built.

## The audit

The trial runs 11 nodes, three proxies, its relays and its recorders on four cores. In 21 runs on two to four cores it failed once, on two, with a pipeline of quiet keys that took 1.7 s. We did not trace that.
Even writes of cold keys took 50 to 230 ms at the median. The slowest `SET` of a hot key took 1.6 s. The run that failed in CI had made 37,662 operations, which is fewer than any of ours.

Its two writes were refused at 1.25 and 1.36 s, before their deadline. A forwarded write is refused so early only if its peer fails it after half its time. The peer may have had it in a round with an older write, or have seemed silent. None of these helped in `races restart --only plain --proxies 2 --queue-ms 150`:

| Failed, of about 7,700 writes | |
|---|---|
| As built | 81 |
| Send a write to a second peer however late it is | 82 |
| Call a key contested at its first loss, or when it gives way | 90, 86 |
| [Each write of a round has its own deadline](patches/own-deadlines.patch) | 358 against 357, in four times the seeds |

One thing did. That key gets only plain `SET`s, which need no promises. But they take them for 1.8 s after a restart, and each promise then makes the next `SET` take one, for as long as the key stays hot. Without that first step, 29 failed.
It is there to [protect a racing `DEL`](bug-set-hides-racing-del.md), so it stays. A replica would have to tell a `SET`'s promise from a change's, which is not built.

## The two scripts

Each held in every one of seven runs, on two or three cores. The watch of `distant_watches_only_fail` answered after 5.5 and 6.6 s of the 9 s allowed in the two runs that we timed, and `slow_disks_heal_late` wrote after 5.2 s of 10. Those are the times on [their](bug-distant-watches-read-again.md) [pages](bug-slow-disks-heal-late.md),
and are made of injected delays more than of CPU. We did not take their fixes out to see them fail again.

## A node with two ways to leave

`restore_revives_a_move` failed once in a whole run, and once under stress. It waited for each node that the backup lacks to log that it was retired. Such a node now also exits if a restored node refuses it first, with another message, and one had done so.
Both ends are right. The script now accepts either cause, and also demands that the process has ended.

## A full disk with no garbage

`failed_folder_flush_wedges_full_disk` failed once in a whole run. It leaves a third of a log as garbage, fills the disk, and expects the node to free that garbage. A third is close to the share at which a checkpoint starts. When one does, the log holds only live data, and a full disk has nothing to free.
We measured the log at that point: the garbage was gone in 2 runs of 48, and in 1 of 48 with `c68e8da6`. The script now writes again until the garbage is there, and asserts that before it fills the disk. The change has had no second reader.

## A write that misses a new machine

`redo_takes_earlier_machines_folder` failed once in a whole run: after the redo it read the old value. It replaces node 4, writes twice, and takes it that the new machine has the second write. The other four disks are then rolled back.
We measured the new machine's log. The first write had not reached it after 0.5 s in 84 runs of 143, and in none of 43 that waited 3 s first. Four replicas are enough for a write. If the second one misses too, no disk has it, and no redo can return it.
That is the probable cause, but it is not confirmed: the failed run's disks were not kept, the second write arrived in all of those runs, and 30 repeats of the script passed. The script now waits until writes reach the new machine. The change has had no second reader. If it fails again, suspect the redo. Why node 0 takes so long to reach the machine was not looked into.

## A search for the next one

After [the import's failure](bug-slow-import-leaves-doubt.md#the-replicas-forgot-sooner-than-the-import-gave-up), we ran the scripts and the tests of commands, clients and operations again and again on ten cores. The build was optimised, and the jobs had four to six times as many cores between them as there were, but for the last run of the clients' tests.
In the second row, a real-time process also took cores away about every 2 s, for up to 0.4 to 0.7 s. The trials of `pawl chaos`, the audit and the upgrade were left out.

| | Runs | Failed |
|---|---|---|
| Crowded | Over 3,000 | 0 |
| With the stalls too | About 2,600 | 3 |

- **`a_node_that_has_rejoined_after_a_mistake_still_has_what_that_lost`** cut the power as soon as a salvage had ended. If one node is late for that salvage, its disk is of one more history, and the redo leaves four registers `LOST` in place of three. Keeping a node off gave the same count. The test now waits for every disk.
- **`prompt_client_dropped`** and **the script of distant lone writes** have about half a second to spare, and [have left CI](timed-scripts.md).

That is only about seven runs of each job, so a job that fails once in fifty may well have been missed. Repeats alone did not find the import's failure either, in 175 runs. Drawing the length of its fault at random found it at once.
