# What separate machines showed

The figures are in [docs/separate-machines.md](../docs/separate-machines.md).

## A cut-off node drew all the clients

Four of twenty nodes lost their peers and kept their clients. Every answer was right, but for four seconds the 140
shards that had a quorum served no read at all. The clients happened to take their slot map from one of the four. It saw
sixteen dead nodes, and so dealt every slot to its own side.

- *Leave the choice to clients.* A stock library asks whichever node answers, and believes it.
- *Refuse `CLUSTER SLOTS` when in a minority.* Then two survivors of five could not give a map, though they can serve reads.
- **Name the other side.** A node that hears from a minority, and cannot read a shard, names the replicas that it cannot reach.

Reads served during the partition rose from 63% to 99.0%. The price: when four of five nodes really are dead, a cluster
client gets connection errors where it used to get the survivor's refusal. Neither serves anything.

## Deeper pipelines were slower

480 connections, 64 deep, served 197,000 requests a second with every worker four fifths idle. We first blamed writes for
blocking the pipeline, but reads alone gave 214,000. The cause is the rule that one key's commands run in order: the
hottest key is 3.3% of the load, and each connection can serve it once a round trip. With merchants equally popular the same
connections, 128 deep, served 1,429,000.

Reads of one key that are all waiting before a round begins could safely share it. We left that unbuilt, since the
customer's clients do not pipeline.

## 1,000 processes

- The first preload had not ended after four minutes. The generator opens a connection to every node from each thread, and
  sized its window by that: 112,000 writes in flight where 4,096 were meant. The window now follows the connections asked for.
- An empty node took 31 MB, most of it the allocator's huge pages, so a 32 GB machine ran out of memory. With
  `MIMALLOC_ALLOW_THP=0` the thousand took about 9 GB. That matters to nobody who runs one node on a machine.
- With 5 cores and a real disk, the preload ran at a pace that would have taken over ten minutes, and we gave it up.

## Sizing the machines

Five one-core nodes had a read p99 of 80 ms at 30,000 requests a second, with Pawl using 15% of the core. The tunnel and
the hypervisor took most of the rest. The tunnel has one thread on a machine, so the load went on many small machines.
