# The independent check

The simulator, the harness and the history checker grew up with the server, and may share its blind spots. So `testing/audit/`
was written from the documents and the binary alone. It was run on commit 698b523,
[again](#the-second-run) after the speed work, [a third time](#the-third-run) after the fix that this called for, and
[a fourth](#the-fourth-run) after the protocol changed.
[The results](../docs/verification.md) have the counts.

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
