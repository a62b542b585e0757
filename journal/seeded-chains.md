# Seeded chains of commands

## The problem

The bugs of salvages and restores needed five or six steps in a particular order, and each script played one such order. Two seeded runs existed. One had a single shard and its own model of how folders rank manifests. The other had no moves, `UNCERTAIN` writes, clocks or commands that were cut short, and it rewrote every doubtful key straight after a redo.

## What replaced them

[One chain](../testing/sim/src/chains) has three shards on eight nodes, one shard with notaries, and two folders on two machines. Each of its 24 steps is drawn from writes, deletes, conditional and `UNCERTAIN` writes, resets, erasures, moves, stops, power cuts with old disks, restores, mistaken salvages and redos. Any command may be cut short at any step, with its last orders reaching only some nodes. Clocks are set back and put right.

The replicas, procedures, ledgers, receipts and lineage are the shipped code. [`desk.rs`](../testing/sim/src/chains/desk.rs) stands in for the files and for the order in which a command calls them, so a fault in `pawl-operator` itself is not seen. Nor are leases, clones, unreadable files or revoked passwords.

[The model](../testing/sim/src/chains/model.rs) was written from the promises, and knows nothing of tags, epochs or disks.

| Always | Sometimes, or the test fails |
|---|---|
| Within the static bound a key has its last acknowledged value, or a later `UNCERTAIN` one | Three disks are old, and an `UNCERTAIN` write is in force |
| After a redo it has the value that it would have had without the mistake. It may be `LOST` only if two histories may differ about it | A redo brings a value back, with snapshots and without. A key is `LOST` |
| Two values of one version give `LOST` | Both histories used that version |
| A `LOST` key refuses a retired version, and a write mends it | Both are tried on one |
| A salvage asks before it drops an acknowledged write, and asks nothing without cause | It asks, and it has an older disk and does not |
| A reset or an erasure that is cut short takes effect in a shard wholly or not at all | Both happen |
| A folder opens a halted cluster unasked only on a machine that last saw it there | A machine that knows later refuses, and so does a new one |
| No node of a lost history spreads its manifest or its users, and every other node takes the manifest | A restore undoes a move, and is dated before the lost history |

## What it found

All are in the first forms of the new designs, and all are mended.

| The chain | What went wrong | The rule now |
|---|---|---|
| A restore, a node that keeps its later disk, and then a redo of some other salvage | The kept disk's higher version undid the restore | A disk that was kept for an earlier salvage wins nothing |
| Two mistakes, each redone | Every plain key that was written in between read `LOST` | Such a disk counts only where it seems to have a lost write |
| A key goes from x to y and back, and two mistakes are redone | The first redo left x its old tag, so the second kept y | A lower tag is not taken for the earlier write if its history's epoch opened without the other |
| An erasure, a salvage from disks before it, and a redo from a folder that never heard of the erasure | The erased version won | A version wins only if no reset can lie between its disk and the base |
| A restore by a slow clock, and then one disk of the lost history | That disk had the highest epoch, so it became the base. Four intact disks lost every write since the restore | A ledger takes no disk of an epoch above its last. The command refuses and names the node |
| The same restore, and a folder of the lost history that catches up | Its ledger kept the lost epoch, and refused a sound salvage | A ledger that catches up takes the epoch that serves |
| The same, after a reset in the lost history | That folder's salvage repeated the reset, on five intact disks | It also forgets any reset of a later epoch |

**A wrong guess.** The slow clock first seemed to need a host that mixes old segments with a new manifest. But a manifest names only the cluster's highest epoch. One reset in one shard lifts that past the lost epochs of every other, and the lost node is then let in whole.
The first fix had the salvage ask about such a base. That failed too: the question went by tags, which the clock had also dated, and `--no-redo` chose the lost history.

With those mended, `pawl-sim chains --from 20000 --seeds 20000` passes. The rarest had shown in about one chain of 10,000, so CI's 150 would miss them, and each has a scripted test.

## A redo that undid a restore

A redo is of the last salvage that each shard has finished. If a mistake was cut short before it opened a shard, that could be a restore, and a kept disk's higher version then won. The chains used to discard kept disks before they gave up a mistake.

The disks cannot tell a restore from a mistake, but the operator has said: a restore takes `--accept-old-folder`. The ledger keeps that word until the next vouch, which marks the epoch.

| Option | Verdict |
|---|---|
| Keep no disk from before a restore | The flag is also what a new machine needs, so a mistake there could never be redone |
| Leave such disks out of a redo | The same, and silently |
| Ask, if they would change a key | Chosen. `--other-history` already answers that question for a restore from a stop |

With the excuse gone, `pawl-sim chains --from 0 --seeds 1500` passes, and asks 115 times.

### A restore with no mark

A restore needs no flag if only registers have changed since its snapshots, and earlier releases marked none. Such a restore is, byte for byte, a mistaken salvage. But `--redo` is the operator's word about one salvage, the last. The fault was to apply it to others: to an earlier one, to another shard's, or to the one before a mistake that was cut short.

| Option | Verdict |
|---|---|
| Ask before every redo that changes a key | It asks what `--redo` has just said, and breaks every script that redoes a salvage |
| Leave `LOST` whatever an earlier salvage left out | One power cut after a mistake would cost every version that a redo brings back now |
| Ask, with `--other-history` as the answer | After a restore and a mistake in two attempts, neither `drop` nor `keep` is right |
| Ask, with the ballot of the first wrong salvage as the answer | Chosen. It needs no mark, so it covers earlier releases and colleagues' folders |

A first form asked about the salvage before the last. After three, to follow its advice would have left out the first unasked. So it now names each salvage whose leavings would change a key.

**The cost** is a question when a sound salvage lies between the mistake and its redo, or the mistake took two attempts. The chains now restore without the flag where the receipt allows it.

**What is left.** If the last salvage was an unmarked restore, `--redo` undoes it, as it was told to. Its report gives that salvage's time before the yes.

## Disks that a salvage lacked

One step makes a mistake while the only true disk is off. Before the redo, its node may come back, come back only for a resume, come back unable to keep its disk, or be replaced. Resets, erasures, moves and the other folder come in between.
The operator uses no snapshot, and only follows the redo's advice. Each write on that disk must then be back or `LOST`, and the redo may not ask for a disk that is in sight. Five mutations show that the model convicts the old faults.

The keeper's choice of a node, and its notes, are not in the chains: a replacement there is an empty disk under the same number. Failed links and slow folders are one fault, a disk that does not get kept.

## What the model excuses

- After a slow restore, a command refuses until the operator empties the node with the later epoch. That is a refusal within the static bound, though no key is wrong.
- If a node still keeps a disk from an earlier salvage, a redo may leave any key of that shard `LOST`.
- A machine whose receipt is as old as its folder asks for no flag, whatever another machine has done since.
