# The recorded check of release 0.4.1

Independent testing read the changes since 0.4.0, and recorded requests to real nodes while they failed. **Within the bounds, it found no lost write, no wrong answer and no crash in the release.**
It says nothing about speed. The method and the promises are those of [the last check](release-check.md), and the harness is not in this repository.

## The runs

Nine runs on the release's nodes made 1.8 million requests, through 477 kills, 247 false disks, 16 full ones and 24 salvages.

| Aimed at | Requests |
|---|---|
| Each fault and command once, on nine nodes with leases | 289,205 |
| Recoveries, stops and salvages with 4 KB values | 85,806 |
| Plain, conditional and first versioned writes that race, during restarts and moves | 79,874 |
| Salvages and a move, with a third of the nodes, proxies and commands from 0.4.0 | 187,808 |
| Full disks, and kills while a checkpoint is written | 342,698 |
| An import of 1.5 million registers, and recoveries that are killed part-way | 112,544 |
| A member that is away for 75 s, and clones | 418,009 |
| 600 quiet clients and stuttering nodes: 9,735 reads went through one node, and 1,765 waited | 244,783 |
| Watches of 600 keys, bursts of writes and long keys, in a clone-safe cluster | 68,552 |

The salvage command then went back to having shards take turns. Two more runs on that build passed, with 196,789 requests and 20 salvages.
Sixteen runs on earlier builds of the day found nothing either. In one, the checker could not decide a key with hundreds of overlapping writes. A simpler test of that key's values found no conflict, but it leaves out reads of nil.

**Controls.** A clone under `--trust-single-copies` gave 58 wrong registers, and a salvage of five old disks gave 343. The checker caught all 630 answers that were spoilt on purpose.

## Two rules that random faults did not test

**A pipelined read that shares an earlier one.** A build that shares reads across later input passed 145,538 recorded requests, so those runs say little of this rule.
A script then held back a node's replies, completed a write elsewhere, and sent more reads. They came whole, in the middle of a command, behind 300 others, after a login, and after the connection's own write.
That build was stale in 8 of 21 trials, and the release in none.

**A salvage that does not lift.** The simulator played random chains of abandoned writes, stops, resets and salvages, some cut short or redone. Each chain ran twice: with marked disks, and unmarked as 0.4.0 leaves them.
The first mix of steps was worthless, since a control that never lifts passed too. With more abandoned versions on old disks, that control lost a version that had been read in 2% of chains.
The new rule lost none in 44,484 chains within the static bound. In about one in a thousand, it chose another of two versions that nobody had read.

Past the bound it can differ for the worse. In 4 of 18,733 chains it lost a version that had been read, and that lifting kept. In the shortest, no true disk was left. We did not study the other three.

## The review

- **One crash was found by reading, and mended before it landed.** Encoded frames named their places in a batch by index. With an unreadable segment, the writer removed a new shard's `Clear` and left the indexes as they were.
- **The history checker is as strict as before.** It agreed with a search of every order on a million small histories, of which 233,341 were wrong. Of 600 long ones it agreed with the old checker on 598, and refuted the two that the old one could not decide.
- **Two tests allow more, by design.** A modelled checkpoint may end with a tenth of the slack left, where it had a third. A shedding node's pace is a constant.
- **Scripts that need a lift now force one,** and assert what they did. The chains above stand in for them where there is no lift.
- **The audit's `mistaken-salvage` reports wrong answers when cores are short.** On one core it did so in both trials of each release. The ledgers show why: the salvage of old disks had opened up to three of eight shards before the script killed it.
  The script only checks that no node is ready, which misses that. On eight overloaded cores, it did so in two of five trials of this release, and in neither of two of 0.4.0.
- **On those cores the audit also missed two other promises.** Halted shards gave a few `TRYAGAIN`s in place of `CLUSTERDOWN`, and salvages took up to 13.5 s. 0.4.0 showed both. We had no quiet cores to repeat them on.

## What is not covered

- A real loss of power. A killed process loses nothing that the kernel has, so the checkpoints' new order of flushes was only read.
- Unreadable or slow disks, wrong clocks and memory quotas.
- The customer's rates, a crowd that fills its links, and more than 1.5 million registers.
- Cluster clients, two operators, a folder that has caught up from halted nodes, and each user's share of watches.

## The slow suites

On the release's code, 50,000 seeds of the simulator passed, and all 525 mutations were caught. The whole audit, the fuzzers and the packages' tests were not run again.
