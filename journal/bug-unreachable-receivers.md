# Shards moved to nodes that their members could not call

**Who found it.** Independent testing.

**How it showed.** Three new nodes could call out, and only the operator could call them. `status` showed no cut. `rebalance` issued Joint, and four shards refused every write.

**What caused it.** The checks asked only whom a newcomer reaches. A node also reported a new peer as reached while it was still waiting for a first answer.

**How it was fixed.** A receiver must be linked both ways. No step is issued unless the shard would take writes under it, by the rule that `status` uses. A node reports a peer as unreached until it has answered once, and `status` shows the cuts of nodes that share no shard.

**What that cost.** For a moment after a node is added, `status` may show its links as cut.

**Which test shows it.** `no_shard_moves_to_a_node_that_its_members_cannot_call` in `tools/cli/tests/processes/reach.rs`.
