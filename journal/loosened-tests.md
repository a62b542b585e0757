# The loosened tests, judged

Each of these changes made a test demand less, and none had had an independent check. They were judged in a review that had no part in the tests or the changes.

| Commit | What it loosened | Verdict |
|---|---|---|
| `c7f9999a` | The bug scripts planned with `--trust-single-copies` | **Put back.** They plan with the defaults. The few that need the flag say why. Most of those restart more nodes than heal without `pawl readmit` |
| `c7f9999a` | `total-rollback` and `write-in-outage` demand less with leases | **Stands.** Both still run whole with `--trust-single-copies`. The runs with leases are added ones, and restart half of the voters, which is past the stated bound |
| `1fcab84f` | An open bug's script passed either way | **Put back.** It must show |
| `1fcab84f` | `mutations/run --check` compiled nothing | **Replaced.** It compiles every mutation. It at once found one that did not compile, so that no mutation at all could be run |
| `66b76b02` | A scan waits for idle links | **Put back.** The script scans on idle links, and then [during a catch-up](scan-during-a-catch-up.md) |
| `4aa6e1dc` | A lease test reconnected until it worked | **Replaced.** The old test was wrong, since a node may hold its lease before it takes clients. Now the node must be ready within 10 s of the cut's end, and its first connection must then serve |
| `c0a9e45d` | A run no longer turned clocks back | **Put back,** and it passes. The mutation rightly stays with the versioned write, since any plain write outranks an earlier epoch |
| `43ed62c1`, `4e700f5f` | An overtaken versioned write may be uncertain | **Stands.** A higher version must have been first acknowledged while it was under way, in a fault. Nothing then shows whether it was ever in force, so `OK` and `STALE` could each be false |
| `52b81bd8` | The same in the crowd | **Replaced** by that rule. It had been enough that a higher version was sent, even if it was refused, or complete before the write began |
| `52b81bd8` | Floods are held to fixed rates | **Stands, and is higher.** The old bar was 95% of what 1.4 times the load was served, so at most 19,000 reads and 950 writes a second. The new one is 27,000 and 1,000 |
| `9fb111e3` | A node's processes need not act in the order of their numbers | **Stands.** A readmission may reuse lower numbers. What safety needs is that none answers after its successor, and that is asserted |
| `e0de40e5` | A salvage may revive an attempt that lost | **Stands.** It applies only past the static bound, where nothing is promised, and only to a write whose record was sent |
| Older | The audit's `serves` ignored plain writes through a proxy or a cluster client | **Put back.** Only [a change that a plain `SET` hid](offers.md#what-is-left) is excused. That now includes `DEL`, but at a node it needs a third write too |
| Older | The seeded runs allow nine undecided registers | **Put back** to none, by [a better search](#the-undecided-registers) |
| `75a8efea` | The seeded runs with held writes allowed four more | **Put back** to none, which passes |

## Changed since 0.4.1

These were judged by another review, which had no part in them either. It also read the verdicts above, and agrees.

| Test | What changed | Verdict |
|---|---|---|
| The checker's search | It tries ten million steps, and not one | **Stands.** More steps only decide more histories, either way |
| `buried_versions.rs` | It leaves out the disks that the real salvage would ask about | **Stands.** It asks the code under test, so a salvage that objected to everything would blind it. But it left out one disk in 2 of 5,012 salvages, and the check of histories has no such excuse |
| The audit's `serves` | A `DEL` may be `UNCERTAIN` if a plain `SET` overlapped it | **Stands, as an open bug.** `DEL` now promises its count. Before, every plain write through a proxy was excused, and so was a condition that met any `DEL`. Through a proxy it is wider than the bug, since a history does not show whether the node failed |
| The two tests of a revoked direct client | They no longer demand that the connection closes | **Replaced.** It must stay open to refuse the writes on their way, and their replies are asserted as before. But nothing showed that it ever closes. `a_direct_client_whose_password_is_revoked_is_dropped` now does. One that sends nothing stays open |
| `slow_disks_heal_late` | The same 40 MB are in 64 shards, and not one | **Stands, and is stricter.** With one shard, 0.4.1 healed in 3.3 s, so the script showed nothing. With 64 it had not healed after 30 s, and this build took 6.2 |
| `DEL` of an absent key in a full cluster | It demands `OOM`, and no longer an answer | **Stands.** That is what 0.4.1 does. The earlier demand came with [a bug](bug-deletes-pass-the-quota.md) |
| The crowd's round trips | Two thirds of the writes took four. Now 2/9 must take four, 5/9 five and 7/9 seven | **Stands,** as the cost of [offers](offers.md). The first is the old bar for the versioned third. Of 377 writes, 118, 254 and 321 do. The bar for the rest is lower than two thirds, but `library.rs` holds a plain write to five |
| `delegation.rs` | A write with no epoch may be told the epoch, in place of a refusal | **Stands.** Neither stores anything, and the read that follows shows that |
| The rack in `cuts.rs` | It reads while cut off only if it is clone-safe | **Stands.** With leases, that read [could be stale](bug-thawed-clones-read-stale.md). A second test demands the refusal |
| `pawl chaos unreachable` | Each period knows of every fault | **Stands.** The write must still overlap a fault and be overtaken, as the judgement of the whole run always asked |
| The audit's `duel` | If no clone has had its turn in 10 s, the old copies are paused until one has | **Changed by this review.** Each copy's dials end the other's links, about 200 times in a trial, so a turn came by luck. It is still demanded |

## The undecided registers

Two histories of 1,400 seeds outlasted ten million steps. Each has dozens of writes that wait together through an outage. No weight for uncertain calls, from 0 to 1,000, decided either in a million steps.
The search now drops an order that replaces a value before every call that saw it, if only one call wrote that value. Both are linearizable, which takes 0.7 and 10 ms to find.
When rounds came to be shared more widely, seed 1134 had one of about 70 writes. The search now also drops an order that leaves no hash for a call that needs one.

## The mutations

The whole set was run, for the first time since offers and the checks of leases. Five survived, most because a later rule had come to guard the same run.

| Survivor | Why | Now |
|---|---|---|
| A replaced asker gets no answer | The other nodes' checks told the replica of the successor beforehand | They do not reach it, and without the rule the read is stale |
| A command vouches at most once | Members that have restarted are also refused as not those that were shown | The run also has members that were only fenced |
| A reset that is cut short is put in force by the next vouch | The later salvage no longer brought the reset back | It names the test that reads the reset's value |
| A member at its quota stops catching up | The test ended before the transfer had copied anything | It goes on |
| A clearing counts only if every member has served throughout | We take it that the test's reset, which now signs a manifest, fails the second look by itself | The mutation removes that whole look. A second removes only its comparison, and `nor_if_its_members_serve_again_in_a_later_epoch` opens an epoch with no manifest |

Later runs, without the slowest tests, found three more. A test of the digest key changed it twice, which hid the first change. A store had come to leave a promise, which guarded the run of a member's own horizon. And one mutation named seeds that had met it only by chance, beside a unit test that catches it.
One of those runs also met [a real bug](bug-damaged-disk-hides-a-salvage.md).

### Before 0.5.0

All 629 were run at `d3928c8a`. Six survived, and one had no verdict after 11 minutes. None showed a bug.

| Rule | Why | Now |
|---|---|---|
| A node that is out of touch calls no password wrong | Every verdict has come to wait for a read. We take it that the test's read failed, which gives the same `LOADING` | A session's test, in which the read is answered |
| A helper passes on a settle only for a record that it found settled | The mutation took out a second check. A helper with no attempt is answered only from a settled record anyway | The mutation sends the settle early. The check stays, since a false settle could give a wrong answer. A new mutation sends none |
| A straggler that is cut off ceases to be a resume's source | A member is now given every matching disk, so the run's cuts held nobody up | A run in which only one disk matched at first |
| A replica with a failing disk is still a source | A resume now finds its sources in another function | One mutation for a resume, and one for a salvage |
| A member takes a vouch from before the digest key changed | The two members that the vouch had reached were witnesses for the rest | The run also has it reach only one |
| A catch-up remembers its departures until it is done | Three departures and two pages fitted between two failures | The test also has slower pages |
| A partly loaded shard gets no checkpoint | It was caught only because the checkpointer then never rests. Each of the test's threads takes two minutes to tell | A test that looks for the checkpoint |

The mutation with no inquiries had lost its seed, which had shown a wrong answer through the real library. `nor_does_the_library_make_it_again` now shows one without luck.

## `mistaken-salvage`

It reported wrong answers on few cores. It waited until every disk had been rewritten before it killed the salvage, which meanwhile opened the quicker shards on old disks, as it had been told to.
The nodes' replies are now held as soon as the ledger shows a gather, and the ledger must then show no new vouch.

## Histories that fail

`pawl chaos`, the audit and the crowd kept them. The benchmarks mostly did not, so `pawl bench` now saves any history with a wrong answer by itself.
A bug script that ends otherwise than expected keeps its logs, histories and ledger, and the test of contention keeps its calls.

## Tests that failed now and then

- **`a_node_that_is_cut_off_refuses_leaves_the_map_and_comes_back`** had two causes. [One was the node's](hostile-reading-trust.md). The test also connected after the cut, and so raced the node's notice of it. With a pause of 2 s there, it got `disconnected` in place of `TRYAGAIN`. It now connects first.
- **`fast_restarts_fail_a_write`** rested on a rare race, and [now forces it](bug-restarted-peer-not-dialled.md#between-distant-nodes).
- **`so_does_one_after_any_call_has_failed`** said that the log was stuck in 3 of about 30 runs. It waits for a shared checkpoint to be partly dead, and a fault had left the idle shards in a segment of their own. It now writes them again after 20 rounds. In 9,000 plays of that phase, one was stuck without this and none with it.
  On 32 cores and with a mutation it also ran out of file descriptors, since it kept every deleted file open.
- **The audit on busy cores** holds nodes to deadlines that are compiled in. We changed none of its limits, so it needs its four cores for each trial.
  On three cores of a busy machine, `mistaken-salvage:racks` gave no wrong answer, but failed in three runs of three. Twice it missed its 10 s. Each time, a halted shard was refused with `TRYAGAIN`.
  In the first run that came at the end of a proxy's pipeline of 1.06 s, which fits the refusal of writes that have waited a second. That is not mended.

## Looser than they were, and still to be put back

Independent readings found these.

- The audit's `duel` pauses the old copies if no clone has had its turn in 10 s.
- `unread_file_jams_full_disk` waits 40 s, where the script that found the bug waited 20 s.

## Changed with the latest fixes

Independent readings found these two less strict.

- The simulator's oracle had stopped checking the disks at any settle of a tag that was first complete under an earlier membership. That is put back: of those, it skips only the settles that are passed on.
- A disk with no room for a shard twice now waits for room, since freeing it [revived deleted keys](bug-early-commit-misses-unread-horizon.md). So the crash test of that is expected to fail, and `unread_file_jams_full_disk` has 100 MiB in place of 85, at which it would fail now and then. An independent check found that the disk still fills at 100, and not at 128.
- Independent checks found these as strict as before: `blank_node_bridges_lost_history`, the audit's spare nodes, and the simulator's check of erased keys. The last takes the erasures from the product's own order, so it would excuse a prefix that was wrongly widened.
- The fuzzer's stranger may have a password checked. A mutant showed that it could then log in unnoticed, which another assertion now refuses.
- The rig's relays no longer add to their stated delay, and none of 21,600 samples was early. `distant_checks_fail_in_a_restart` now shows its bug on the old code in 4 of 6 runs, where it did in all 6. Eight of the other scripts were not confirmed on old code.

These have had no independent reading: `members_that_a_resume_cannot_do_without_turn_to_another_disk`, `a_password_is_called_wrong_only_once_a_quorum_has_answered`, the restore in `erase.rs` that now passes `--accept-old-folder`, the chains' use of `revive_deleted`, and `empty_disk_vouches_for_unread`, which now resumes from a machine that knows no later folder.

## Changed with receipts, lost keys and turns

Independent testing read each replacement, and found it as strict as the test before it, but for these.

- **Put right.** The test of a lost copy of the folder always gave that copy a later manifest, which hid that a later list of users could still outrank a restore. That bug is mended. `any_series_of_mistakes` had stopped showing that a plain salvage asks before it drops a higher version, and shows it again.
- **A redo's tests expect `LOST`** where they expected a plain key's lost value, and most then import that value. `assert_deletes_nothing` takes either `LOST` or the value.
- **At a proxy, redis-py's cluster client** is recognised by its connection and no longer by its address. A pipeline whose first command arrives alone is an expected failure.
- **A slow coordinator** now keeps a key's writes for up to 10 s, and its test says so.
- **`restore_elsewhere_with_clocks_set_back`** no longer compares the manifests after the lost node has met the salvaged cluster. It still checks the values and the users.
- **The suite** flushes to memory and makes no release build, so a slow flush is met only where a test injects one.

Tests that restore a backup gained `--accept-old-folder`. The chains that replaced the simulator's `salvages.rs` and `folders.rs` have had no second reader.

## Changed with cells

An independent review read the changes to the tests since `ec01d930`, and ran none of them. It compared the mutations and the deleted tests mostly by name.

**Limits that the product now misses, or that were raised**

- A quiet client's versioned write through the library or a proxy may take six round trips, where it had four. The crowd's bars for writes went from 4, 5 and 7 round trips to 5, 6 and 9. The first of them now needs a third of the writes, and not 2/9.
- A plain write whose coordinator has died unnoticed may take 250 ms to reach another, where it took 10. A versioned write that is behind is now sent.
- The client's own test of a crowd fills its network by 70% again, but holds a silent zone to its old limit only at 35%.

**Availability that clone-safe clusters have lost**

- A rack that is cut off reads nothing. The test that it still reads now runs with `--trust-single-copies`.
- Past the bound, a node that waits for admission passes on no reads, so the test reads through one that stayed up.
- The audit demands healing only while all the voters but one, or but one rack, stay up. It was a write quorum of each shard. `admitted-clone` no longer runs on `safe-w3`, whose two clones are never admitted.
- `status_ignores_cut_sponsor` now gets its value back by `pawl readmit`, where the advice was to mend the link.

**Checks that are narrower, or gone**

- A sixth of the seeded runs are clone-safe, where 30% were.
- The oracle's excuse for a settle that is passed on now also holds while a vote is handled.
- The three seeds that `seeds.rs` pins play other runs, so they no longer show what they were kept for.
- `pawl chaos dropped-reply` adds `--accept-loss` if its second resume had opened some shards, since the trial itself then rolls those back. The intact shards are still salvaged first, without it.
- The rule that a copy which was never admitted passes no check has no mutation of its own, since another rule masks it.
- The test of the longest list of users leaves the list's history out of its length.
- The plan's tests of covers ask for even connections only within each cell. They no longer ask which shards a client's nodes hold, and `more_clients_than_a_node_takes` no longer asks that replicas answer.
- The simulated crowd does not count a node's polls of its voters.

The other tests that were deleted had lost their subject: leases, peeks, follow-ups, announced writes, sponsors, each shard's crash vectors, and write loops.

An independent reading accepted that the search for stale quorums no longer mixes generations, since no coordinator counts processes of two. It found two other changes looser: a longer wait in `farthest_checks_fail_in_a_restart`, and a pause in `blank_node_bridges_lost_history`. Both have been put back.
So have the limits of the nine tests of the simulated crowd, the flood of the quietest crowd, and the plan with majorities that `cut_off_minority_refuses_good_password` now plays.

## Changed with spares and the keeper

Independent testing read these changes, and had no part in them. It did not run the mutations or the seeded runs.

| Test | What changed | Verdict |
|---|---|---|
| Scripted readmissions | Their helpers take both steps | **Stands.** Every assertion is kept. The late readmission's test now hands the first step to all, and asserts that they serve before the second. Two new tests have voters that lack the first step, and an admission between the steps |
| The seeded runs | At a readmission, their record of admitted processes forgets those that do not run | **Stands.** The operator's word is made true first, so those have ended. They again assert that no replaced process can pass a check, for every set of voters |
| The mutation "a readmitted number is in no vector until its process takes it up" | It is gone | **Stands.** The rule is gone, and its test is named by the mutation of the rule that replaced it |
| The seeded chains | A mistake is given up without first discarding the kept disks. A redo that asks about a restore is answered `drop` | **Stands, and is stricter.** The question is allowed only if a folder was restored, and the model still judges every key. Chains never answer `keep` to it |
| `blank_node_bridges_lost_history` | The pause is gone, and a round meets the lost node first | **Put back, and is stricter.** The emptied node must recover in both rounds |
| The archives `0.5.0-cells` | They were made again | **Stands, as an exception.** Their manifest format was never released, and no other archive changed. Folders of that earlier build no longer open |
| `every_command_is_in_the_table` | `keep` is excused | **Stands.** The table needs a command that ends |
| Scripted salvages, and `buried_versions.rs` | They pass the keeper's notes | **Stands.** Without a keeper those are empty, so the objections are as before |
| The fault scenarios, and the tests of Prometheus and systemd | They know of spares and the keeper | **Stands.** They only gained cases |
| Three expected failures of the simulated crowd | They pass, with wider limits: 5 s and not 3 after a flood of twenty times, 0.25% of writes on noisy machines, and failed writes for clients on one core | **Looser than the limits that they missed,** which are still unmet. They are stricter than an expected failure, which bounded nothing |

## Changed with the request path and the overload rule

Independent testing read every change to these tests since `e697db4e`, and had no part in them. It did not run the simulated crowd or the mutations.

| Test | What changed | Verdict |
|---|---|---|
| Nine tests of the simulated crowd, and four older expected failures | They must pass | **Stands, and is stricter.** Their limits and trials are as they were. The model now has one link between two nodes, as real nodes do |
| The three with wider limits | See the section above | **Looser than the limits that they missed.** The known issues and the capacity figures say so |
| The client's own test of a crowd | Its network is 70% full again, and its nodes advise the crowd's size | **Stands.** A silent zone keeps its limit at the old 35%, and has wider ones at 50 and 70% |
| `a_small_surge_is_shed_only_for_a_long_queue` | It spared a queue of 20 ms, and not 40 | **Put back,** by a change to the rule |
| A leap of the load after a stall, and the heartbeat's flooded node | A backlog of three times the load was spared after a stall or a lull, and one prompt echo ended any shedding | **Looser.** That backlog is now shed. A new test bounds that to 0.25 s |
| The tests of a client's batches and allowance, of links to a swamped node, and of a node that speaks for its peers | They are gone, with one mutation | **Stands.** Their rules are gone, and the simulated floods bound what those were for |
| A crowd's redials | The nodes shed, where a read was slow | **Stands.** The counts are the same. Slow reads alone now put off no dial |
| A node's memory of a flood, a dead coordinator, lapsed advice, and the costs of a write | Fewer beats, 11 ms for a versioned write, two reads for one, and lower counts | **Stands, and is stricter** |
| The batches, the backlog, the pinned bytes and the mutations of moved code | They follow the new form | **Stands.** Every case is kept |
| The open `farthest_checks_fail_in_a_restart` | Its nodes are 120 ms apart, and not 100 | **Looser as a sign of the bug.** A plan must state so long a round trip, and this one does not. So it may go on failing once 100 ms is mended. It also counts a failure before the first restart, and CI runs no control |
| The open `sudden_hot_key_fails_distant_writes` | It forms up to 60 clusters, and not 10 | **Stands.** Its load and verdict are the same, and a mended bug would now have to hold 60 times |
| `lingering_node_holds_new_clients` | Its first write has 9 s, and not 4 | **Stands.** That write only prepares the test, and its plan allows 9 s. The timed step is as it was |
| `cut_off_pair_refuses_good_password` | It shares its scenario | **Stands.** The same steps must now also hold with majorities |
| The suite | Property tests have one seed, the mutations are checked later, and loaded jobs have no idle cores beside them | **Stands.** No limit changed. But CI no longer draws new cases for ten files |
| The chart's retired nodes | Their entries have a number | **Stands.** The assertions are the same, and an entry without one is tested too |

The trap of the audit's `held-write` [was changed](testing-the-request-path.md#what-it-found) by this reading. Its assertions are the same, and its control shows that a held copy still takes effect. A second reading found it as strict, and judged two more changes:

- **`restore_revives_a_move` stands.** It [accepts a second cause](chance-failures.md#a-node-with-two-ways-to-leave) for a node's exit, and now demands the exit itself.
- **The open `narrow_link_slows_salvage_at_quota` was looser as a sign of its bug.** One late salvage in 100 now shows it, and not one in five. Any failure had counted too, so now only a salvage that is still running at 30 s does.

## Changed just before release 0.5.0

Independent testing read every change to a test, script, fuzz target or mutation since `27325696`, and had no part in them.

| Test | What changed | Verdict |
|---|---|---|
| Twelve [timed scripts](timed-scripts.md) | They left CI for `.ci/full`, unchanged | **They meet the rule.** Each one's tests failed without its fix. **CI is looser** by the last column of that page's table |
| `prompt_client_dropped` | The same | **Put right.** Its one test passed though the node excused no client. A second now tests that, and someone else has checked it |
| `narrow_catch_up_gains_nothing` | The same | **Looser.** Its tests fail without its fix. But it left because [the system can fail it](bug-narrow-catch-up-gains-nothing.md#what-is-still-open), which is not mended |
| The fuzz target `welcome` | It skips nodes numbered from 16,384, and its time limits follow the client's deadline | **Looser.** The highest numbers make a client take 13 MB, against the fuzzer's limit of 8, and that is not mended. The limits are as before unless a welcome states a round trip |
| `cut_power`, in the tests of a redo | It first waits for every disk | **Stands, but is narrower.** With a late disk the key reads `LOST`, as the protocol says that it should, and no process test has that case now |
| The scripted redos, `mistake_lifted_twice`, and the redo after a second salvage | They name the first mistake | **Stands.** Every assertion is kept. The chains, two scripted tests and the real nodes still run a redo without `--since` |
| The seeded chains | Most restores omit the flag where they may, so seeds play other chains | **Stands.** The model is the same. It does not check that the new question has a cause |
| `small_side_undoes_replacement` | The minority overrides a new refusal | **Stands.** Its manifest must still lose |
| The audit's `mistaken_salvage` | It waits for any write to each disk, and not for a rewrite | **Stands.** A salvage no longer rewrites its records, so the trial could not begin. Its checks are the same |
| The scripts' rig | It copies a folder again if a file vanishes, and waits for a proxy to listen | **Stands.** No limit or verdict changed |
| The test of the threads' scheduling | It no longer lists the process's threads | **Looser than its first form,** which could fail by chance. That listing has no test |
| The mutation of the digest key's rule | It removes both checks for a stop | **Stands.** The second check alone has no test |
| Tests of gates, promises, old ledgers and revocations, and the other fuzz targets | They gained cases | **Stands, and is stricter** |
| Renamed tests and scripts | Only their names and words | **Stands** |

Each of the fourteen timed scripts was then played once, after the last changes to the page window and the overload rule, and held.
The same reading found [a panic in a new rule](bug-slow-import-leaves-doubt.md#the-replicas-forgot-sooner-than-the-import-gave-up), which is mended.
