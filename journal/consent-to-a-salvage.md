# What `--yes` agrees to in a salvage

## The problem

A salvage assumes that a read quorum of its disks are intact. A disk that it leaves out may be the only one with some write, and four old disks that agree look just like four intact ones. At a terminal the operator reads what is left out before agreeing. With `--yes` nobody does.

Three bugs were of this kind, and each had got a rule of its own: for [a node that went away](bug-salvage-leaves-out-departed-node.md), for one that went away while it loaded, and for [a disk that hung](bug-salvage-waits-for-hung-disk.md). The last rule was itself a bug. Independent testing stalled a true disk for 20 s, and `salvage --yes` served a retired version.
Reading the code for the rest of the kind found three more, which [one script](../testing/bugs/mended/salvage_leaves_out_running_node.py) plays:

- One node could not open its files. That blocked a salvage only if no write quorum was left without it.
- That node's disk was also failing, and the one alarm hid the other.
- A node was cut off from the operator, but not from its peers.

## The options

| `--yes` may leave out | Why not |
|---|---|
| A disk that has hung for some longer time | Any time can be outlasted, and until then every shard stays down |
| No disk at all | A node that is dead for good would need a new flag. Scripts would always give it, and it would then cover the disks that had only stalled |
| Any disk, with `--accept-loss` | That flag answers a proof of loss. A script that restores a backup gives it, and has not agreed to this |
| **Only the disks of nodes that show no sign of running** | Chosen |

## The rule

If a member has answered the command, or its peers reach it, the salvage must have its whole disk. The one exception is a disk that was seen whole, and adds nothing to the others. It does not matter why a disk is missing. [`left_out.rs`](../tools/operator-core/src/left_out.rs) has the rule.

A shard that fails it stays halted, the others are salvaged, and the command fails. The operator mends the node, or stops it, or agrees at a terminal. Stopping a node is the operator's word, and needs no flag.

**The cost.** One hung disk now keeps a script from salvaging that node's shards. It is told so about 15 s after the disk hung.

**What it does not cover.** A node that is off from start to end is left out, though it may only be slow to boot. A node that comes back with an older disk counts as one more disk that was rolled back. So do files that a node's keys do not open.

## The report

It had two lines for each shard, so 200 shards scrolled every warning away. It now has one line for each kind of finding, with at most six runs of nodes or shards in each. A report on a single shard shows each copy.
