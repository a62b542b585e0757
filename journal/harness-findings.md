# What the rollback harness found

No run has given a wrong answer, other than on the build that is made to trust its disk. What it
found concerns availability, and the harness itself. [The earlier runs](earlier-fault-runs.md) have the figures.

## A slow peer was taken for a dead one (fixed)

`replace-machines`, on two contended cores, failed 13 of 16,000 requests: 4 `TRYAGAIN` and 9
`UNCERTAIN`. Only one replica of any shard was ever out, so a write quorum was always there.

An operation gives up after 0.4 s if too few replicas seem to be alive, and otherwise waits 1.8 s.
"Alive" meant that the one request being timed was under 200 ms old. A peer with a long queue failed
that test while it was sending replies all the time, and with one replica out, one such peer was
enough. Now a peer also counts if it has answered anything since the operation began. The scenario
is unchanged. The explanation comes from the timeline and the code; the unit test in
`coordinator/latency.rs`, which has since become `coordinator/choice.rs`, pins the rule.

## Hot keys caught in flight (mostly mended)

During a rack event the hit shards refused a steady 520 reads a second in one run and 3,400 in
another, from the cut until the restart. A steady rate points to particular keys. If a survivor has
confirmed a write but not heard it settled, two replicas can neither ignore that write nor finish
it. The window is one round trip for each write, so the chance grows with a key's write rate and
with latency, and under Zipf load the keys written most are also those read most.

We see no safe way round it. The missing three may be only cut off, and two of them could then serve
the old value to someone else.

Later we found that most such writes had a coordinator that survived, and [that it can free them](caught-writes.md).

## Overload outlasts the ten seconds (open)

Five full-size runs failed while other work left the nodes only a few cores: four rack events and
one planned stop, which took 54 s to serve again. The load is open-loop, so its queues stayed full
and requests timed out with or without a fault. Raising the harness's priority with `nice` in one
of them won it no more of the machine. Part of this may have been [a storm of retries](hardening.md#the-node-was-swamping-itself), since mended.

## The rack event at 4 KB failed on a busy machine

Both runs served under 99% of reads. The busiest node used 80 to 90% of a core, and it has one
worker, since 20 nodes share 32 cores. In the first run median latency stayed under 10 ms during the
outage while a tenth of the requests timed out, which points to one node and not to all. Copying
2 GB to each empty node took 18 s in that run and 9 s in the other. More workers for each node, or
separate machines, are the next things to try.

## Recovery is felt by every shard (open)

Read p99 rose from about 5 ms to 150, 420 and 100 ms in the three seconds after the rack came back,
on a fairly quiet machine. Two suspects: four nodes load their disks on 16 threads each, on shared
cores; and clients reconnect to those nodes and send them requests while they are still recovering.
We built a version that lowers the loaders' priority, but the machine was too busy to finish either
of its runs, so it was not kept.

## The small rack event could miss its 99% on a busy machine

With a load average above 100 on 32 cores, `rack-event-empty` served 98.997% of 4,289 reads. No read
was refused: all 43 failures were connections lost to the three dead nodes, in the second of the cut.
A killed process keeps its sockets until the kernel has freed its memory, and the load goes on
sending to them and never sends a request twice. That loss is paid once, and 43 reads are about 70 ms
of those nodes' traffic. The small size keeps the power off for only 2 s, so it weighs five times
what it would in a 10 s outage. The test [was later replaced](caught-writes.md#the-99-was-the-wrong-test-at-the-small-size).

## A proxy that never served (cause unproven)

One small trial with `--proxies 2` waited two minutes for a proxy to serve, before any fault, and kept no evidence. Another program on that machine was
taking ports from the harness's range at the time, so the proxy may have found its port in use and exited. The harness now notices an exit at once, quotes the proxy and keeps the logs.

## A lost write that the scenario itself had erased

At the full size, `dropped-reply` at `5f6b8d2` reported 14,562 registers as not linearizable. The scenario kills `pawl resume` as soon as any shard takes a write, puts back the stopped disks and runs it again.
It then puts back the disks from in between, and salvages. It took for granted that the first command had vouched for every shard.

This time only 17 of the 200 had begun to serve. The second command left those halted, and rightly resumed the other 183, which took writes for five seconds. The scenario then rolled back all five
disks of those shards and salvaged them, which is documented to lose writes. So the test was wrong, and the store was not. No shard answered in both
spells of service, and the kept history is linearizable both up to that rollback and without the second spell.

The history now forks there, and both branches are checked. An independent check planted a second vouch for one shard that `pawl status` was made to miss, and that alone let it pass in 1 run of 15.
So the test also demands that no shard answers in both spells. A second check then saw it fail in all 22 runs with that defect.

## Mistakes in the harness

- It accepted any "halted" in a node's log as a report of the halt. Every node logs that before
  `init`, so the check could not fail. Now only what follows the last restart counts.
- `planned-stop` timed the healing from a second `resume` that had nothing left to do, and showed
  0.05 s. Now it times the command that did the work.
- Snapshots were to be hard links and lengths, which would have been instant. But the log writes
  zeros ahead of itself and then overwrites them, so such a snapshot would have quietly kept up with
  the node. They are real copies.

## Empty disks at full size did not always meet the targets

With three porters, `rack-event-empty` healed in 5.7, 10.7, 7.1 and 7.3 s on four runs, so one missed the 10 s. Another served only
97.5% of reads while the power was off. That would fit a popular register caught in mid-write, but we did not confirm it. The twenty
nodes and the load share one machine and one disk here, and we have not found which of CPU, fresh memory and disk sets the time.

A shard writes again once two of its three replicas are back, so we tried having each node leave till last the shards for which it is
the third (`3ce2831`, dropped by the merge that follows it). We expected a third off the time. Run alternately, it took 9.4 and 7.3 s
against 7.1 and 7.3 without, and in its first run the load left 497 requests for other shards unsent.

Both causes were found afterwards: [caught writes](caught-writes.md), and [the disk and the order of copying](empty-disks.md).

## Two failures that did not come back (cause unproven)

At `9486c95`, `restart-loop` failed for one `UNCERTAIN` write among 1.36 million requests to shards that kept four replicas. The next
scenario but one, `total-rollback`, failed too. Its history was linearizable and its halted shards were silent, but we had kept only
the head of its report, so we do not know whether it healed late or failed a request elsewhere.

We logged every operation that gave up on such a shard, and every flush over 0.7 s, and played the two scenarios 13 and 5 more times,
some straight after 16 GB of other writes. Nothing gave up, and no flush was slow. So it was not our first guess, a stalled disk,
which would also have failed many writes and not one.

One fits a coordinator whose own thread was held up for 1.8 s: it has about one write under way, and those that queue behind it begin
afterwards. On waking it counted its own pause against the replicas, and gave up on a write that was a round from done. That flaw was
real, and a test now shows it. A write that is still moving gets up to 0.2 s more. We cannot show that it was the cause.

## A node that "died by itself" (not Pawl's doing)

`random --seed 11`, left running in the background, failed after two minutes: a paused node vanished while three others were restarting,
so one shard passed the bound, halted as it should, and never healed. The history was linearizable. The node died in the same second as
the shell that had started the harness exited. Two `sleep` processes started in the same way showed why: the stopped one got `SIGHUP`,
and the running one lived. The same seed, run in the foreground, passed.

## Tests that failed now and then

`so_is_a_log_of_release_0_2_which_names_no_manifest` locks a state folder, lets it go, and locks it again. Once it found the folder still locked. Other tests start nodes from the same process,
and a child shares every open file until it has begun, which would keep the lock. A folder now ends its lock itself, and a test in `folder.rs` fails without that.

Two tests of the reset wrote on a connection that was older than the reset, which is [refused](bug-connection-outlives-reset.md) unless the connection is under a second old. So they passed only on a quick machine.
They now connect again for those writes, and demand the same replies. An independent check found them as strict as before.

`every_command_finishes_without_a_node_that_is_cut_off_from_its_peers` demands that a salvage refuse to do without a node whose disk adds something. Once, the cut came before the write had reached that node.
Its disk was then empty, and the salvage rightly went on. The test now waits until the node has the write, and demands all that it did.

## The simulator took a listing's refusal for an overload

Seeds 452832 and 569844 failed with "a few requests were too many". The simulator allowed that refusal only where a client had shed the request.
But a node also runs only eight of a shard's listings at once, and [refuses one that has waited 1.4 s](bug-scan-of-a-large-shard.md) behind them. Nothing was wrong with any answer.
The simulator now allows that for a listing which has been open for so long, and judges every other request as before.

## The simulator judged a `LOST` by when it was given

Seed 646237 failed with "shard 0 has lost a register". With notaries of release 0.2 and false disks, a register really was lost, and all eight members told a write so. The last of those replies was 0.35 s on its way.
By then the register had been written anew and the notaries upgraded, so the simulator no longer excused a loss. But the answer was true of a moment within the request, which is all that any answer is.
It now excuses a `LOST` if values could be lacking when the request began, as it already did at a direct client, and still demands a false disk.

## Two fuzz targets gave a listing too little time

`replies` and `welcome` demanded that every operation end about 2 s after the last reply. A listing has since been given [2.8 s](bug-bucket-outlasts-the-deadline.md), on purpose, so both failed.
They now allow a listing that long after its node was last heard, and hold every other operation to the old limit.

## A period that did not know of the next fault

`pawl chaos unreachable` excuses an uncertain versioned write only if it was under way in a fault, and was overtaken. One fell due 13 ms before a zone was frozen. The judgement of the whole run excused it, and that of the calm period did not, since it had only the earlier faults. Every period now has them all.

## The simulator took an erased version for a buried one

In a build with other timing, seed 5135 failed with "serves nothing, and a source had version 1". A salvage of blank disks had lost that write, and an erasure of every key had then been vouched for.
The last salvage had one disk of the first salvage, and two from before it. It takes no old record from those two, and asks about none that has been erased since. So the key was rightly absent.
The check knew an erasure only by its tombstone, and there is none for a key that the union lacks. It now lets a key be absent if the salvage repeats an erasure that matches it and is later than the record.
With that change alone, the same build passes the seed. `a_write_that_a_mistake_lost_is_asked_about_unless_it_has_been_erased_since` plays the case with and without the erasure.
