# Restarts during a stop or a reset halted a shard whose notaries had stayed up

**Found by** independent testing.

**How it showed.** With one rack off, one replica restarted while `pawl stop` or `pawl reset` had its shard frozen. So did three replicas with no rack off. The command failed, `pawl resume` refused, and only a salvage brought the shard back. The same restarts a moment later healed unaided.

**The cause.** Only replicas could be the sources of a frozen shard, which was a rule from when notaries had no values. And a member that gathered without being a source counted as having forgotten, though a notary keeps what it held apart.

**The fix.** A notary still remembers after any gathering but a salvage's. If the replicas that remember are no read quorum, the sources are a read quorum of notaries that remember and lack no value. Those are the witnesses from which the replicas would have recovered but for the fence.

**The cost.** A stop or a reset that finds only the notaries serving now fences the replicas that are recovering, and has them copy under the fence. It used to wait for them. Notaries of release 0.2 are no sources, so their shards are as they were.

**The tests.** `the_notaries_carry_a_frozen_shard_through_the_restart_of_its_replicas` and `but_not_one_notary_nor_those_of_release_0_2`, in `scripted/fenced_notaries.rs`.
