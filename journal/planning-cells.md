# Planning cells

A cell's voters admit its processes, so a shard inside one cell depends on no other. This page is about which nodes form each cell, where shards go, how both change, and the default of small clusters. [Cells and the operator](cells-and-the-operator.md) has the quorums and the steps of a change.

## The problem

The planner put all nodes on one ring, and chose up to 21 voters for the whole cluster. Eleven silent voters stopped 100 nodes.
With no rack named, a shard's replicas were five neighbours in the list of hosts. People write that list rack by rack, so one unnamed rack could halt a shard.

## Dealing

Nodes are dealt into cells of 11 to 21, so that neighbours in the list, and nodes of one rack, go to different cells. Each cell then has its own ring.

**Cells of 11 give uneven shares.** In three racks a cell of 11 has 4, 4 and 3 nodes, and every shard needs a notary in each rack. So the nodes of the small rack have a third more. With no more racks than replicas, the deal now begins each rack at the first cell, which gives every cell whole rounds of the racks. Then 99 nodes in three racks are seven cells of 12 and one of 15, and no share of 512 shards is more than two off another.

Where that cannot be, a cell's share of the shards goes by its busiest node, and not by its size. In five racks, a cell of 3, 3, 3, 3 and 2 nodes can hold only as much as one of ten.

**Small rings showed an old weakness.** With racks of unequal size a shard skips some of its nearest nodes. In 11 nodes and ten racks, one node had 47 replicas and others 280. That had been rare, but a cluster of ten racks now has nothing but such cells. So replicas are evened out, as notaries were. With no limit on its reach, that gave nodes more than the 22 peers that a test allows, so it looks no further than the shard's notaries.

**A cell is never worse than the cluster.** Thirty nodes in one rack and three in each of two others outlast any rack. Three cells of them would not. So each cell must place a trial shard as well as all the nodes could, and otherwise there are fewer and larger cells. The same rule keeps a cluster with only three notary machines as one cell.

**Weights.** A node that holds only notaries had two votes. With few shards many nodes happen to, and a cell of 22 nodes and four shards could no longer spare five voters. Among eleven voters, only a node that the plan calls a notary now has two.

## Spreading with no racks named

Three designs, by the percentage of events that need the operator, with salvages in brackets. There are 200 shards on 20 nodes, and 512 on 100. For 20 nodes every event is counted, and for 100 there are 20,000 seeded ones. `tools/plan/tests/plan/healing.rs` does that on what `pawl plan` writes.

| Nodes | Restarted | The model's limit | Fifths of the list take turns | One fixed pattern | Thirds take turns |
|---|---|---|---|---|---|
| 20 | Any 4 or 5 | 0 | 0 | 0 | 0 |
| 20 | Any 6 | 3 (2) | 3.2 (2.0) | 2.0 (0.8) | 1.9 (0.7) |
| 20 | Any 7 | 15 (10) | | 10.3 (4.6) | 9.6 (4.0) |
| 20 | 7 listed together | 64 (64) | | 0 | 0 |
| 100 | Any 6 | 0 | 0 | 0 | 0 |
| 100 | Any 15 | 1.3 (0.5) | 1.2 (0.55) | 1.2 (0.46) | 1.2 (0.42) |
| 100 | Any 25 | 23 (11) | | 22.8 (10.9) | 22.8 (10.5) |
| 100 | Any 35 | 83 (54) | | 83.2 (55.4) | 83.2 (54.4) |
| 100 | 35 listed together | 0 | | | 0 |

- **Fifths** spaced the replicas best, and left the notaries to the old search. That made many different sets of members, and each is another way to halt. Among 43 nodes, one was in 64 shards and another in 110.
- **A fixed pattern** of offsets from each shard's place left the shares a few apart, and evening them out made new sets again.
- **Thirds** are treated as three racks would be. A shard is a run of that ring, so neighbouring shards share most members, and the notaries fall a third of the list apart with no search. We chose it. At 35 restarts it equals the model only to the whole percent that the model gave.

It costs something. An unnamed rack of a fifth of the nodes can hold two of a shard's replicas, which stops its writes. And a list that goes round the racks in turn, which the old ring suited, can now put a whole cell in one rack. The guide says to list rack by rack, or to name the racks.

## Changing cells

A new plan and a change use one rule: split a cell that is too large, and merge one that is too small or short of a rack. A merge that is too large is split again, which amounts to borrowing a node. A split exchanges nodes of one rack while that keeps more members of shards together. Each shard then goes to the cell that has most of it, within even shares, and the old planner of moves works on each cell as if all other nodes were leaving.

| Change | Seats | Copied | The least possible |
|---|---|---|---|
| Split one old ring of 99 nodes in three racks | 4,096 | 678 | |
| The same for 100 nodes with no rack named | 4,096 | 2,820 | |
| 11 to 22 nodes in three racks | 880 | 441 | 440 |
| The same with no rack named | 880 | 533 | 440 |
| Retire one node of four cells of 11 | 1,408 | What it held | The same |
| Retire two nodes of one of three cells of 12 | 1,152 | 96 | 64, if a cell could have 10 |

- With no rack named, cutting the old ring into arcs would copy as little as with racks. But each cell would be a stretch of the list, and one unnamed rack would take its majority.
- When the busiest nodes gave up shards whatever their role, 11 to 22 copied 465. Counting each role by itself gave 441.
- `retire` leaves a cell that is too large, since it may be urgent. It merges in preference to borrowing, since a merge moves nothing.
- The shards move first. If the voters changed first, new nodes would have votes before they had shown that they stay up.
- The agreed cells are saved with the command's intent. The search depends on where the shards are, so a second run could otherwise choose other cells.
- Planning the split of 999 nodes and 16,384 shards took 5.7 s in a development build.

Real nodes in three racks went from 11 to 22 and back, with 22 shards, under 300 requests a second from `pawl bench`. In three runs no request failed, every history was linearizable, and a second `rebalance` found nothing to do. It was a development build on a machine with several times more work than cores.
With 22 connections, some reads waited 3 to 4.7 s, which we first took for a stall in the change of cells. But the delay grew and shrank over half a minute, as a queue on one connection does, and the build from before cells had it too. With 440 connections the slowest read took 0.25 s, and the seconds of the two changes did not stand out.

## Five or six nodes

We built both defaults. Each node had its own network namespace and rack, with six shards and TLS. The nodes were killed, and came back with empty disks. [The script](patches/small-defaults.patch) is kept with the other default.

| Nodes | Off | Clone-safe | Majorities |
|---|---|---|---|
| 5 or 6 | One | Reads and writes; heals | The same |
| 5 or 6 | Two | Reads; needs `readmit` | Reads; heals |
| 5 or 6 | One dead, and one more | Reads; needs `readmit` | Reads; heals |
| 5 or 6 | Three | Reads; needs `readmit` | Nothing; needs `readmit` |
| 5 in three racks | A rack of two | Reads; heals | The same |

For latency, the four clusters ran at once on four cores, each with one reader that went round the nodes. It was a development build on a very busy machine, so only the ratios mean much. Runs of `pawl bench` in turns were lost in that noise. There are three samples of 10 s.

| Nodes | Defence | Median read, µs | p99, ms | Packets sent for each read, idle traffic included |
|---|---|---|---|---|
| 5 | Clone-safe | 1,030, 1,244, 1,318 | 9.3, 13.1, 12.3 | 10.4 to 11.0 |
| 5 | Majorities | 1,157, 1,498, 1,701 | 10.6, 11.2, 12.3 | 12.7 to 13.3 |
| 6 | Clone-safe | 1,082, 1,322, 1,370 | 10.5, 12.5, 13.9 | 12.9 to 14.0 |
| 6 | Majorities | 1,405, 1,869, 2,001 | 11.9, 14.0, 14.0 | 18.5 to 19.4 |

**Five nodes stay clone-safe.** The rack event takes three of five replicas, and the documents promise that two are enough to read. Majorities would stop those reads, and heal only the smaller event. Every shard is on every node, so counting restarts by cell costs five nodes nothing.

**Six nodes get majorities.** They were clone-safe by shard, so with one node dead, a restart still healed in the shards that did not have both. By cell it heals in none, and a default must not heal less than it did. The price is a median read that is 30 to 46% longer, and no reads with three nodes off, which is also so with two racks of three and one of them off. `--clone-safe` gives those back, and a cluster that exists keeps its defence.
