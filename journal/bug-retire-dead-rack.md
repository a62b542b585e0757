# `retire` waited for the dead nodes that it was retiring

**Who found it.** Independent testing.

**How it showed.** A rack of two died, and only notaries were left to take its replicas. Two shards waited for the dead nodes at every run.

**What caused it.** A notary leaves in one move and comes back as a replica in the next, and meanwhile the leavers keep their seats. That step had the same three disks as the shard had, and a move demanded four.

**How it was fixed.** A step does not wait for the disk of a node that is being retired. It still needs a write quorum that serves, and every receiver. A plan with a step that needs some other absent node is refused before anything changes.

**What that cost.** A plan that would have waited for absent members is now refused.

**Which test shows it.** `a_dead_rack_is_retired_although_notaries_must_take_its_replicas` in `tools/cli/tests/processes/moves.rs`.
