# `require-format` shut out the last witness of a shard

**Who found it.** Independent testing.

**How it showed.** The last node of 0.2.0 was paused, and three others had restarted. The command succeeded, the node woke and exited, and the shards needed a salvage. `status` said that there was nothing to do.

**What caused it.** The command asked that a write quorum be running, and not that it serve. `status` took a running write quorum for a recovery that would end.

**How it was fixed.** A shard with a member out of sight must take writes and lack no value. `status` names the unreachable nodes when a recovery has no witnesses.

**What that cost.** While a node is away, the command is refused for a cluster that is stopped, or has lost registers.

**Which test shows it.** `a_format_is_not_required_while_a_recovery_waits_for_a_node_out_of_sight` in `tools/cli/tests/processes/reach.rs`.
