# The independent check

The simulator, the harness and the history checker grew up with the server, and may share its blind spots. So `testing/audit/`
was written from the documents and the binary alone. It was run on commit 698b523,
[again](#the-second-run) after the speed work, [a third time](#the-third-run) after the fix that this called for, and
[a fourth](#the-fourth-run) after the protocol changed. It was then extended to [racks, notaries, proxies and moves](#racks-notaries-proxies-and-moves).
[The current results](../docs/verification.md) are in the documents, and [the earlier ones](#earlier-results) are at the end of this page.

## Choices

- **Cold registers as well as hot ones.** A hot register is overwritten before a rollback can be seen. Half the requests
  go to 4,000 cold ones, and all of those are read after every recovery.
- **Few excuses.** An uncertain delete can explain any later nil, so half the registers are never deleted, and a client
  connects before it records anything. A refused write is left out of the search, so reading it is a violation.
- **Two checks, not one search.** Versions force their own order, which one pass verifies. Only plain writes are searched.
- **A control.** A salvage of five old disks is documented to lose writes. The run fails unless the checker sees that.

## Found in Pawl

No stale read, lost write or false refusal prefix. Three lesser things:

1. **A stalled survivor fails reads after 0.4 s.** `rack` failed with both write quorums: 9 reads of registers with no
   write in flight got `TRYAGAIN`, each after 0.4 to 0.5 s. The machine's load average was in the hundreds, from other
   work. To tell the cause from the noise, we killed three of five idle nodes, paused one survivor and read at the other.
   Pauses of 0.2 and 0.3 s were ridden out. Pauses of 0.5, 0.7, 1 and 1.5 s each gave `TRYAGAIN` after 0.41 s. That is
   safe, and within "up to 2 s", but a reader would expect more patience just when no other replica can answer.
   The same scenario passed on 99081a3, and twice more on 698b523, when the machine was calmer.
2. **A write caught in flight can block a hot register.** With write quorum 4 and only two nodes off, one of the eight hot
   registers refused 13 reads in five seconds, over 1% of the 1,188 checked. The documents admit the case, but
   their tables say just "reads". How much traffic is served in a rack event depends on which registers are caught.
3. **A false alarm after `init`.** A node logged `ERROR these shards are halted` 0.4 s after `every replica is serving`,
   and withdrew it 0.5 s later. No client got `CLUSTERDOWN`.

Also, after `MULTI` a connection refuses every command until `DISCARD`. That is sound, and was not in the client guide.

Since then: a node refuses early only when replicas are known to be gone, and `tools/cli/tests/processes/stalls.rs` repeats the
pause of 0.7 s, which fails if silence counts as absence. A halt is logged once it has lasted a second. The tables carry
the exception, and the client guide covers `MULTI`.

## Found in the check

- Comparing the checker with trying every order showed 4 of 20,000 bad histories passing. A read cannot take effect
  before the write that it returns was sent, and the pass over versions had ignored that.
- `hidden-resume` first failed its own precondition: the operator learnt of the success. The proxy looked for a cut
  before delaying bytes, and not after, so a reply slipped through. The proxy was mended, and the scenario left as it was.
- After the recorded run, `rack` was made to mark reads once, from the moment of the kill. It had marked them twice with
  write quorum 3, and a second late with 4. The table counts each read once.

## Two replaced tests, reviewed

Neither earlier version is in the history, so each was judged against its purpose.

- `only_a_reissued_certificate_is_good_for_a_new_host` is strict enough: one handshake fails for the right reason before,
  and succeeds after. It does not try a third name. By hand, a reissued certificate named only the new host and loopback.
- `a_replaced_record_never_returns_as_its_segments_are_compacted` is weaker than its name. A replaced record returns if
  the segment with the replacement goes while the older one stays. The test first looks when the oldest segment has gone,
  and the old records with it, so it would pass a compactor that removed them in the wrong order. It does catch one
  that copies a dead record forward. It also never asserts that the two are in different segments, or what the two
  registers should hold. It should assert that segments go oldest first, or restart with the compactor held between them.
  It now does both, and fails for a compactor that takes the second segment first.

## The second run

The threads and the confirm round had been reworked, so `testing/audit/run` was repeated, unchanged, on f2a0db7. All 28 runs passed,
`rack` included. Then the recorder watched five machines whose power losses dropped unflushed writes.

- **A plain power cut is a weak test of flushing.** Five disks that flush in a millisecond cover for each other. So two
  rounds left one slow disk as the only true holder. A control with flushing disabled showed that a loss would be seen.
- **Marks by rule.** Faults came from another machine, too late for `mark reads`. So reads were demanded from half a second
  after the last acknowledged plain write, if that was earlier. The rule was fixed before the run.
- **Found: a node trusts segments that nobody flushed.** Writing the rollback step raised the question of whether it needed
  a `sync`. By the protocol it should not, since a replica makes its disk match before it serves. So one test left it out,
  and copied each node's current folder, to keep rollback out of it. After a power loss of all five, the copied segments
  were empty but for the newest, and a salvage left 1,018 registers with a broken history. `strace` shows the cause on
  one machine: a node that loaded 17 segments flushed one. [The log's design](storage.md) allows for a killed process's
  last segment, and not for a copy. Flushing every segment at load should close it. No test with `SIGKILL` can see this.
- **Writes caught in flight still cost reads.** In `rack`, 56 of 353 reads met one, against 13 of 1,188. Each refusal
  holds up a reader, so the sample is small, and one run cannot tell a change from luck. On five machines it was 97 of 9,242.

## The third run

Commit 2c265cc flushes every segment at load. All 28 runs of `testing/audit/run` passed on it, unchanged. On five machines the
test that had failed passed three times out of three, and so did one run each of random faults and of total power loss.

- **A pass needs a control.** The failing test was rebuilt from its logs, with the same steps and the power cut two to five
  seconds after the copies. A slower replay could pass because the kernel had written them back. So the nodes were then
  put on f2a0db7, which lost 60 of 78 segments and broke 904 registers. The random faults were a new draw.
- **A guard on one machine.** Dropping the page cache of a live file system needs a virtual disk. `copied-disk` instead
  restarts a node on a copy under `strace`, and demands a flush of each segment and of the folder by the time it is ready.
  That shows the calls, and leaves their effect to the test with power loss. It fails on f2a0db7 with both write quorums.
- **Its first version failed the fix, wrongly**, for 1 segment of 11. The trace held all 11 flushes, but `strace` had split
  one over two lines, which the pattern missed. With the pattern mended, that same trace passes. Both commits were then run again.

### A third replaced test, reviewed

Commit 54c8bbb changed `a_shard_with_no_live_replica_is_given_to_the_node_that_was_asked` from five dead nodes of seven to
three. Its assertions are the same, and it is as strict: it still fails if the shard goes to a dead replica. The old input
now has a different answer on purpose, and a new test covers it. Of six faults put into the slot map, the tests caught four.
The two that they missed are in the new rule: the threshold for being outnumbered moved by one, since three live nodes of
seven is never tried, and a cut-off node naming an unreachable node that holds no replica. Either could misdirect a client,
and neither could give a wrong answer.

## The fourth run

Deciders, retractions and the undoing of lifts changed the protocol, so everything was run on 9486c95, with four new
scenarios. All 38 runs passed, and so did three on five machines. Each new scenario was also tried on an earlier build.

- **Deciders and retractions each do their part.** With neither, registers stayed unreadable in 3 of 4 outages of
  `surviving-writer`, and 4 of 4 of `outside-writer`. With deciders alone it was 0 and 3. With both it is none.
- **`mistaken-salvage` first passed on a build that has the bug.** Its old disks were those of the stop, so every newer
  version was in a later epoch, where a lift could not outrank it. With disks from before the stop, that build breaks 386 registers.
- **`floods` was too weak twice.** It crowded one peer port, which left the restarted node witnesses enough; an earlier build
  fails now that it crowds all four. And it took any `TRYAGAIN` for shedding, but the count was exactly half in every run:
  the links were so slow that no write succeeded. It now demands that a pipeline's first 16 do. With 60 clients nothing
  is shed, and it fails. That was mended after the full run, so `floods` was run again with both quorums.
- **Other runs of this commit**, all passes and not in the totals: a first trial of each new scenario, one of `floods` to see
  its replies, and one of single writes over slow links.
- **An acknowledged write can block its register too, it seems.** In one rack event, a blocked register had no uncertain
  write. A lost node had acknowledged one in the last milliseconds before the cut, and presumably its settle never left.
  The README's "just completing" covers that. The protocol's "within the round trip in which that write is confirmed" is a little narrow.

## Racks, notaries, proxies and moves

The second design added quorums by rack, notaries, direct reads, resets and moves. The check was extended to all of them, again from
the documents and the binary alone.

- **Faults are aimed by the documented quorums.** `layouts.py` has its own copy of the rules, taken from the protocol's table. A scenario asks
  for the most nodes that can go while a shard still writes, reads or heals, and then takes those, or one more. So one scenario serves five layouts.
- **A relay asks the kernel who has called it.** Nodes and proxies learn addresses from each other, so they cannot each be told of
  a relay of their own. This lets a scenario hold one command's orders back, and deliver them after another command has finished.
- **`LOST` is not a free excuse.** The judge allows it only for a value that a scenario has declared rolled back, and that no later write replaced.
- **A second control.** A salvage of old disks loses hundreds of writes at once, which is easy to see. A clone gives only stale reads, from two nodes,
  while every disk is honest.
- **The table is printed by the check,** because it has to be repeated after every fix, and figures that are copied by hand drift.

### Found in Pawl

**After a cluster had grown and shrunk, a rollback within the bound never healed.** On commit 747ce65, `grow-and-shrink` added three nodes to five,
retired three of the first five, and restarted the other two and one newcomer with empty disks. Two replicas still remembered each shard. But the two first
nodes fell back on the manifest that they were installed with, which named only each other and retired nodes. So they refused every node that could have
told them more, and no shard took a write. No answer was wrong. Only one of the five layouts drew those victims, so `first-manifest` now aims at them.
Since commit 667637f a node whose key is refused hands over its signed manifest, and both scenarios pass.

**A value stayed on one disk for seconds, while the shard was reported whole.** On commit 717e267, `last-disk-away` failed in one of its first six trials. Four replicas had recovered
with bare tags while the only holder of the values was frozen. It thawed, and 3.8 s later it was restarted empty. Then 110 registers in two of the eight shards were `LOST`,
because the others had not yet fetched them. In twelve further trials, a wipe after 1 or 2 s lost values once in six, and one after 4 or 8 s never did. Meanwhile
`pawl status` and `--can-stop` showed nothing amiss, and only `pawl lost` said that the replicas were still comparing.
Since commit b3837c2, `--can-stop` refuses such a node, and the scenario wipes it as soon as that command allows. In 1 of the first 12 trials it then refused for the whole ten seconds, because
[a search that had timed out was not repeated](notaries.md#a-value-on-one-disk-while-every-shard-looked-whole). With that mended, 30 further trials passed.

**A proxy did not follow a move.** On commit cd25d80, `old-cluster` failed in one of its first sixteen trials. The nodes were cut off and retired in three groups, and the proxies could
reach all of them throughout. One thread of one proxy never connected to a newcomer, and refused everything once the last of the first nodes had gone. Thirty-six trials of
just those retirements, each with four instances of the library, showed it twice more. With [the fix](direct-reads.md#a-client-that-missed-a-move) it still happened in 1 of 108 such trials, on commit afd3398. That proxy
served busily through two retirements and six seconds, and dialled no newcomer in that time. Since then, nodes send the newcomers' addresses with the news of a move.
On commit 14e6f94, 107 of 108 such trials passed, and the other never began because its ports were taken. That is too few to tell at the old rate, so the evidence is
`a_move_is_followed_with_only_the_connections_that_are_open`, which lets no map get through and fails without the fix.

**A step of a move can have two notaries in one rack.** On separate machines, a rack lost power during a rebalance, and one shard of 200 refused 12 writes until it was back. Its first and last placements
both survive the loss of any rack. With no faults, we then watched the manifest while nine nodes grew to twelve. From a `--placement` that gave every shard the same members, 31 of 200 shards passed through a side with
two notaries in one rack. From the placement that `pawl plan` chooses, none did. No scenario on one machine cuts a rack during a move while demanding service.
The planner has since been [mended](planning-moves.md#what-was-wrong-at-first).

**A proxy says `TRYAGAIN` while the whole cluster is halted.** On separate machines, every request through a proxy waited 1.8 s and got `TRYAGAIN`, while the nodes answered `CLUSTERDOWN` at once. On one machine the
check demands `CLUSTERDOWN` for only 1.5 s at a time, so no such request had ever fitted inside the demand. A proxy [now says `CLUSTERDOWN`](direct-reads.md#a-halt-of-every-shard).

### Found in the check

- `all-lost` failed once because 12 lost registers were answered again after a salvage, with their current values. The scenario had drawn an old disk
  from before the loss, and such a disk is documented to mend a register. That step now uses empty disks.
- `reset-in-partition` failed on both its layouts because it expected a reset to succeed in a split network, as the runbook said until commit fa97366. It now
  demands the documented refusal, that the shard serves meanwhile, and that the reset succeeds afterwards.
- `first-manifest` at first passed on the build that has the fault. A retired node had not yet exited, and passed the manifest on. It now waits for them.
- `first-manifest` then took 22 s to heal on a build that has the fix. The relay dropped any connection whose caller had already hung up, and that is how a manifest
  is handed over. With no relay the same steps healed in half a second, six times out of six. The relay now delivers such bytes, unless a link to that node is cut.
- **The first control with power loss was not caught.** A cluster whose flushes did nothing lost no write in three power losses. Its segments were open with `O_DIRECT`, and those virtual disks keep such
  writes. So the real clusters' passes in that round said nothing about flushing either. With a preloaded library that takes the flag away, and one cluster at a time on the machines, the control broke 986 registers, and the real clusters none.

### Every full run

| Commit | Trials passed | What failed |
|---|---|---|
| 747ce65 | 116 of 120 | `grow-and-shrink`, and three trials by mistakes of the check |
| cb9c287 | 125 of 127 | `grow-and-shrink` and `first-manifest` |
| 717e267 | 126 of 128 | `last-disk-away`, and `first-manifest` by the fault in the relay |
| cd25d80 | 127 of 128 | `old-cluster` |
| cd25d80, with seed 2 | 92 of 92 | Nothing. It was stopped early, when there was a newer commit to check |
| afd3398 | 131 of 131 | Nothing |

No answer was wrong in any of them, outside the controls.

## Earlier results

These were the contents of [the results page](../docs/verification.md) before there were notaries. The numbers of promises are those of
`testing/audit/promises.md` at commit 747ce65. Since then `all-five` has become `all-restart`, `control` has become `old-salvage`, and `rack` has become `quorums`.

### Results for commit 99b1ee5

This commit gives a write that is still making progress at 1.8 s up to 0.2 s more. **On one machine, no promise was broken
in 3.3 million operations.** All 19 scenarios passed with each write quorum, unchanged and at the first attempt, with both
quorums at once on the same 8 cores. There were 713,213 acknowledged writes, 490 kills and 34 pauses, and service returned
within 0.48 s. The control was caught both times. No scenario aims at the extra 0.2 s, or times a refusal.

It was not checked on five machines. Those runs, and the tables below, are of commit 9486c95 unless they name another.

### Results for commit 9486c95

**No promise was broken in 6.0 million operations, on one machine and on five.** No run of this commit failed and was repeated.
Two new scenarios were [too weak at first](#the-fourth-run), and were run again once stricter.
Commit d7c918f then changed how recoveries take turns. It passed all 38 runs on one machine, with 4.4 million more operations,
and was not checked on five.

#### One machine

Five nodes, 8 shards, about 4,000 registers and client TLS. Forty percent of requests went to eight hot registers. Each
write quorum had 8 cores of a shared machine, and passed all 19 scenarios. Pairs of figures are for write quorum 4 / 3.

| Promise | Test | Operations checked | Faults injected | Result |
|---|---|---|---|---|
| Acknowledged writes survive, registers are linearizable, deletes and versions hold (1-4) | Every history | 1,940,214 / 1,915,665, with 346,359 / 442,010 acknowledged writes | 268 / 229 kills, 234 / 195 bad or restored disks, 19 / 11 cuts, 21 / 14 pauses, 28 / 30 slow links | Pass |
| Errors mean what they say (5, 6) | Every history | 63,808 / 62,322 refused writes, and 10,558 / 9,631 uncertain ones | The same | Pass |
| Pipelines, `MGET`, cluster mode (7-9) | Every history | Answered: 409,400 / 480,261 in pipelines, 361,417 / 307,619 in `MGET`, 341,631 / 354,328 in cluster mode | The same | Pass |
| Limits, logins, sealed disks (10, 31, 32) | `contract` | 117 assertions each | None | Pass |
| A restarted replica serves nothing (14, 35) | `lone-restart` | 389 / 466 sent to the side with too few witnesses | Old and current disks behind a partition | Pass: none answered |
| Any state folder is safe (15) | `bad-disks` | 50,822 / 44,768 | 12 restarts, on six kinds of disk | Pass |
| A write beats a stale majority (16) | `stale-majority` | 75,931 / 65,596 | 3 of 4 / 2 of 3 holders rolled back, the last paused | Pass |
| Reads go on in a rack event, and no write without a quorum (17) | `rack` | 631 / 30,544 reads, and 148 plain writes with quorum 4 | 3 / 2 nodes off, then 2 others | Pass, but 45 / 0 reads were refused for a write caught in flight |
| A surviving coordinator blocks no read (47) | `surviving-writer` | 512 / 768 reads of its 32 hot registers | 3 / 2 other replicas killed twice, and frozen twice | Pass: none refused |
| Nor for long, if it holds no replica (48) | `outside-writer`, on six nodes | 768 / 1,024 such reads | The same | Pass: 85 / 0 refused just after a freeze, and none after 2.5 s |
| Service returns within 10 s (18, 28) | Every scenario that heals | 27 / 27 returns | All of these | Pass: at worst 0.30 s / 0.23 s |
| Restart loops within the bound (18) | `restart-loop` | 147,213 / 223,664 | 56 / 30 restarts on bad disks | Pass |
| Past the bound, it halts and refuses (19, 24) | `no-bound`, `past-the-bound`, `all-five` | 204,650 / 195,830 | 67 / 65 kills; all five old; all five empty; a second `init` | Pass |
| Stop and resume, with a cheating host (25, 26) | `stop-and-resume`, `hidden-resume` | 151,100 / 137,552 | No true disk; one true disk; a hidden success, then the stop's disks again | Pass |
| Salvage within the static bound (27) | `broken-salvage`, and two above | 144,046 / 107,514 | 6 salvages killed or overtaken by a power cut, then 3 / 2 bad disks | Pass |
| A salvage that never vouched spoils nothing (49) | `mistaken-salvage` | 138,356 / 116,395 | One on five old disks is killed after its lift; the next has 3 / 2 of those disks | Pass |
| Overload is shed, and strangers keep no peer out (50, 51) | `floods`, made stricter | 185,409 / 131,487, not counted above | 300 pipelines of 48 writes; a restart with 800 silent connections on the peer ports | Pass: 300 / 299 pipelines shed |
| A node flushes what it loads (37) | `copied-disk`, under `strace` | 38,721 / 38,498 | A restart on a copy of its own state | Pass |
| The check can fail | `control` | 72,290 / 57,527, not counted | A salvage of five old disks | Caught: 1,313 / 1,098 registers |

Each of the four new scenarios fails on a build from before the change that it tests. The checker rejects 26 doctored
histories, and agrees with trying every order on 20,000 small random ones.

#### Five machines, with power loss

Each node had a virtual machine with 2 cores and ext4, and the recorder had a sixth. Write quorum 4, 200 shards, client TLS
and the same load. A power loss killed the node without closing its connections, and dropped what it had not flushed.

| Promise | Test | Operations checked | Faults injected | Result |
|---|---|---|---|---|
| 1-9, 15, 18 | Random faults for 220 s | 840,064 | 56 power losses, 33 of them three at a time; 41 old and 8 empty disks; 8 partitions, 5 lossy links, 4 pauses | Pass. Served 2.7 s after the last |
| 17, 18, 47 | Four rack events of 12 s, two of them silent | 432,978 | 12 power losses; 9 old and 3 empty disks | Pass. Served again within 2.1 s |
| A write is flushed before it is acknowledged (22), and 19, 27, 28 | All five lose power, then `pawl salvage --yes` | 604,160 | 5 times, with 0, 3, 3, 3 and 3 disks then old or empty | Pass. Served within 1.9 s of the command |

In the rack events, 32 hot registers were written only through a survivor, and all 18,272 reads of them were answered.
The other registers were written through every node, and each event blocked one or two. That cost 333 of 3,264 reads.
Two of the five salvages were built so that one disk decided: a node was cut off, another's disk was slowed, and the other
three lost their disks with the power.

Three tests with power loss were run on earlier commits, and not repeated:

| Promise | Test | Commit | Operations checked | Result |
|---|---|---|---|---|
| A recovered disk counts as true (37) | Copied state folders, then all five lose power, and a salvage | 2c265cc | 867,094 in three runs | Pass. On f2a0db7 it [fails](#on-commit-f2a0db7-a-salvage-lost-writes) |
| Stop and resume (25) | All five lose power after `pawl stop`, and four disks are old | f2a0db7 | 112,349 | Pass |
| The check can see a missing flush | `fsync` and `fdatasync` made to do nothing, by `LD_PRELOAD` | f2a0db7 | 108,743 | Caught: 3,293 registers |

### Earlier failures

#### On commit f2a0db7, a salvage lost writes

One test of 274,141 operations left 1,018 registers with a broken history. The other 3.3 million operations broke no promise.

A node took all that it loaded as being on disk, but flushed only its newest segment. If the others were just copied into
place, as by a restore or a move to a new disk, they were only in the page cache. Each node here was killed, had its own
current state folder copied back with `cp -r`, and recovered. Two to five seconds later all five lost power.

```text
474.488 s   PAWL.DEL of a register, version 9131448: OK
            nodes 0 to 2 restart on copies and recover; then nodes 3 and 4
            all five lose power, and every copied segment but the newest is left with 0 bytes
            pawl salvage --yes succeeds
496.806 s   PAWL.GET of that register: version 0
```

[The protocol](../docs/protocol.md#the-bounds) says that a disk stops counting as rolled back once its replica has recovered, so
nothing should have been lost. It took a power loss past the dynamic bound before the kernel had written the copies back.
A node now flushes every segment that it loads, and `copied-disk` guards that. [The second run](#the-second-run) has more.

#### On commit 698b523, reads were refused

That run found no wrong answer in 917,165 operations, but `rack` failed with both write quorums: 1 of 1,188 and 8 of 3,591
reads were refused without cause. With only a read quorum left, a survivor that stalled for 0.4 s made reads fail.

```text
4440.198 s   nodes 0, 2 and 4 are killed; 1 and 3 go on serving
4444.410 s   PAWL.GET of a register with no write in flight, at node 1
4444.816 s   TRYAGAIN
```

A request now waits 1.8 s for a silent replica. The scenario is unchanged, and passes above.

### Where a document said more than was shown

- **43**, that a read shares no queue with a write or with recovery, is about queues, and not delay. Reads share each shard's lock, and a read p99 of 100 to 400 ms was measured during recovery.
- **45**, that 99% of reads are served in a rack event, depends on which registers are caught in mid-write. Here, with far hotter keys than the customer's, written through
  every node, 7% of reads were refused on one machine and 10% on five.
- **46**, the measured figures. The runs on separate machines were short, and most were of earlier commits.

The wording of 1, 18, 41, 43 and 50 was narrowed after this check questioned it. Promise 37 was false until commit 2c265cc.
