# What the operator's commands go by

## The problem

At `fbf301c`, real processes showed four ways in which a command did harm. `--can-stop` spared the only holder of a value, `rebalance --abandon` dropped the only copy,
one full disk turned `stop` into a halt, and `status` called a cluster healthy while every link was cut. Each command had judged by the members' states alone.
A state does not say who holds what, or who can reach whom. We wrote a failing test for each before we changed anything.

## Who holds what

| Rule for letting a member go | |
|---|---|
| Compare counts of lost registers with and without it | The old rule. It cannot see a member that does not serve, a notary, or two replicas that lack different values |
| One replica that stays lacks nothing | Wrong. A rack that missed the write lacks nothing, because it has never heard of it |
| Refuse every member while anything is lost | Safe, but the runbook mends a loss by restarting a node with its true disk, and every node would be refused |
| **A read quorum of those that stay has each value, or the member shows that it lacks the value too** | Kept. It asks for the lists of keys, which `pawl lost` already did |

One type in the core, `Holdings`, now answers for `--can-stop`, `--abandon` and `pawl lost`. The simulator asks it about every member before every fault, and checks each yes against the machines' memories and disks.

Looking for the same mistake elsewhere found three more:

- **`stop` lost a value that only a notary had.** It gathered from replicas alone. Making the notary a source was not enough, since a digest covers tags and no values, so the replicas saw nothing to fetch.
- **A notary that missed a settle reported no kept values,** though it had the last copy. Unsettled values now count.
- **Our first rule let a notary with no values go at any time.** The simulator found within 4,000 seeds that a tombstone is no value, and that in a halted shard such a notary may be the last to remember a delete.

An abandonment that always refused could never get past a newcomer that is gone for good, so `--accept-loss` overrides it.

`LOST` now needs the word of every member. The price is that a lost register gets `TRYAGAIN` while a notary is down.

## A full disk

The procedure waited for every fenced member to flush. Treating that node as unreachable was the obvious mend, and is wrong three times: a salvage would drop a value that only its disk has,
a resume would miss the only matching disk, and `init` would miss its data. So it is still fenced and still a source, but nobody waits for it. If too few disks are left, the command refuses before it fences.

If too many disks first fail after the fence, the shard stays frozen until there is room. The error names the nodes.

## Who reaches whom

| A shard serves if | |
|---|---|
| Some member reaches a write quorum | Spares a node while one other link is cut, and writes then stop for most coordinators |
| Some write quorum is fully connected | Fails layouts that work |
| **The members that each reach a write quorum are a write quorum** | Kept |

A cut never makes a shard count as halted, so it cannot invite a salvage. One member that was cut off had also stalled `retire` for good.

## A reset that was cut short

Its record can turn up in a later salvage, and replace a write that only repeated the version in force, since such a write stores nothing. Dropping the record at the next fence would lose the value that it replaced.
Lifting records in `resume` would turn an interrupted resume into a salvage. So we mended the promise in the protocol's page, and two scripted tests pin what happens.

## The slot map just after `init`

A node that started first had its dials refused, and `init` then slowed its next try from 100 ms to 500. For that long its map could name only itself. It now dials back a peer that it hears from.
Some node's map was incomplete after 23 of 160 starts before, and after 1 of 160 since. That one named four nodes of five.

The search for bare tags and its tests [have since been deleted](inert-bare-tags.md).
