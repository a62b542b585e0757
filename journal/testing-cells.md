# Testing cells

## The problem

With leases, a member's answer waited for a check that began after the answer was made. With [cells](../docs/protocol.md#cells), the check
travels beside the request. So a replaced process can answer, and count, if its successor was admitted after the round began.
The design's model had one register, and left out deciders, retractions, reservations, horizons, watches, revocations, fences,
readmission, moves, weights and the upgrade. Each of those had only an argument.

## One defence in the place of two

A clone-safe shard used to keep a crash vector of its own members, with sponsors for a member that missed a move, and its own
readmission. `--clone-safe` is now a choice of quorums for the cells, and all that is gone, with its 45 mutations.
Three things are worse for a clone-safe cluster:

- Restarts count by cell. A shard with `--write-quorum 3` healed from two, and now heals from one.
- A rack that is cut off reads nothing, since a check needs two racks. It used to read the shards that it had a read quorum of.
- A node that waits to be admitted coordinates nothing. It used to pass reads on to the members that had stayed up.

One is better. A process votes whatever its disk does, so a full disk no longer keeps another node from being admitted.

## What was found

All three came from going through each rule with a delayed request in mind, and not from a seed.

**A false horizon lost a write.** A replica counts its own promise when it raises its horizon, and that needed no page, and so no
check. A replaced replica could thus copy one peer, and raise a horizon above a write that both had missed and its successor had taken.
Nobody reads from that process again. But a salvage believes the horizon on its disk, and deleted the write although four intact disks
had it. The replica now asks itself for a page first, which waits for a check. Before the copy is early enough: the limit is already
complete, so any later successor refuses everything below it. Leaving the replica out of its own quorum would have been less code,
but a shard with its big rack off would then keep its tombstones. The same steps seem possible with leases and a stopped clock. That was not run.

**A new generation forgot who had been replaced.** It begins with empty crash vectors, and a reply counted unless the vector named
another process. So a replaced process and a replica that had missed the stop were a read quorum again. On real links the manifest
goes ahead of the request and ends them both, which hides it in all but a narrow race. A reply now counts only if the vector names its sender, in this generation.

**A copy that nobody had admitted could outlast a revocation.** With a higher number it has no successor, so no node would refuse
its store. A process now passes no check until it is admitted. This was caught in the design, before it was built.

## The scripts

[`delayed_requests.rs`](../testing/sim/tests/scripted/delayed_requests.rs) lets a check pass, replaces the receiver, and gives the request
to the earlier process. It covers reads, confirmations, deciders, retractions, promises, reservations, horizons, stops and moves, under
both defences. A watch's poll is in `watches.rs`.
[`cells.rs`](../testing/sim/tests/scripted/cells.rs) takes four layouts through every change between them, with the successor admitted
before, between or after the two steps, and the reader at each manifest. It tries every set of voters that the reader's check could reach.

Three of the first five scripts passed with their rule removed, so each mutation was worth running:

- A new coordinator asks every member, and waits for a write quorum of replies. Only one that has heard from them all asks just two.
- The witness's own check went to the replaced process, told it of its successor, and ended it.
- A forgotten reservation of another key lifted the later write above the held one.

## The seeded world

Five runs in six have cells: three with majorities, one clone-safe and one that trusts single copies. There are up to three cells, with
drawn voters, weights and racks, and shards span them. Faults split, merge and reshuffle the cells, and change the defence at a stop.
Another holds up a round's requests, replaces one receiver, and delivers to its earlier process. The oracle also demands that no page leaves
a process that had a successor when it was asked.

In seeds 1,000 to 1,499 there were 6,006 clones, 508 finished changes of cells, 111 changes of defence and 980 readmissions.
Only 70 replies reached a coordinator from a process whose successor it had not heard of, so the scripts are the stronger test of that case.
About 3,000 seeds passed on this world. That is few beside the million of earlier releases.

## What it does not cover

- The world does not run the operator's late checks. It withholds the report of a process that has been replaced.
- It has no revocations, and no manifests from before cells. Scripts and real processes have those.
- It has one operator, so only scripts have [rival steps](late-and-rival-steps.md#two-operators-one-number).
