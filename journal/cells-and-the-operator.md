# Cells and the operator

## The problem

A cluster had one list of voters, or a crash vector for each shard, or nothing. The operator's commands had a path for each, and the choice was kept in three places: the manifest, `options.json` and each vouch.
Cells make the three into settings of one type. This page has the choices in its quorums, and in the steps that only the operator can take. [The protocol](../docs/protocol.md#cells) has the rules.

## The quorums of `--clone-safe`

The design said that a check is two voters in different racks, and an admission all voters but one rack. That fails in small cells.

| Voters | What goes wrong | Choice |
|---|---|---|
| In two racks | Each rack alone is an admission, so two admissions do not meet | Each voter counts as a rack |
| Two in all | Each could admit a clone of the other | An admission takes both, so every restart needs `readmit`. A check takes one |
| One | The same | The same |

[A seeded test](../enclave/core/tests/cells.rs) draws 400 pairs of layouts of one to eight nodes, with weights, uneven racks and up to three cells. For every set of voters, before, during and after the change from one to the other, it checks that each admission meets every check and every admission.

## Choices

| Question | Choice | What lost, and why |
|---|---|---|
| What says that a cell needs the operator? | It cannot pass a check, or a process waits and it cannot admit | "It cannot admit" would refuse every command in a clone-safe cell with two voters off, though it serves |
| Whom does `readmit` need? | A check's quorum of the cell, which meets every admission | An admission's quorum would leave a clone-safe cell with two dead voters unable to readmit anybody |
| Is there a generation for each cell? | No, one for the cluster | Shards move between cells, so "no shard of this cell has an open epoch" would have to be shown for every old membership too |
| What of a cell that misses a resume? | The resume waits for it, and then opens the others. It needs `readmit` | Its first processes could be admitted with no assumption if nobody had been admitted to it in this generation. But only this copy of the folder could say so, and another may have run `readmit` |
| Two dead voters of a clone-safe cell are retired. Who hands over? | Nobody: the second step is refused, and a stop and a resume end the change | The operator's word that they are off. They might be cut off and pass each other's checks, and a script's `--yes` would give that word unread |
| Do all cells take part in a change? | Only those that differ | A cell without a majority would hold up every other's change |
| How is the defence changed? | With a generation that admits nobody | `resume --clone-safe` needed every node, in case one had [missed the stop](bug-lives-from-before-the-option.md) or [awaited an old vouch](bug-old-vouch-passes-clone-check.md). A generation ends both, so that rule has gone |
| When does an old manifest get cells? | At the first resume or salvage | At any signing, `pawl user add` could have closed the way back to the old release |

The manifest keeps its flag `trusts_single_copies`. The setting alone does not say whether the operator chose it, or whether the cluster is small and on loopback. The second gets a defence at the first resume after it has grown.

## Five or six nodes

These are the events that each setting survives, from the quorums, for five nodes with one vote each, no racks and a write quorum of four.

| Nodes that restart together | `--clone-safe` | Majorities |
|---|---|---|
| One | Serves, and heals alone | The same |
| Two | Reads go on. Writes wait for `readmit` | Reads go on, and it heals alone |
| Three | Reads go on. Writes wait for `readmit` | Nothing serves until `readmit` |

A payment service needs its reads most, and the rack event takes three nodes. So five nodes stay clone-safe by default. Six go by majorities, since a clone-safe cell with one dead node can admit no other.
