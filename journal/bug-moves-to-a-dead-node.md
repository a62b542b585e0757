# `retire` went on moving shards to a node that had died

**Who found it.** Independent testing.

**How it showed.** The receiver died after two moves had begun. Eighteen more were made, the healthy node was shut out, and the command succeeded with every shard on four disks.

**What caused it.** Only the first check demanded every receiver. The later ones allowed any one replica to be absent, which was meant for a member that was down already.

**How it was fixed.** Before each step up to the handover, every receiver must be running and linked, with a working disk and room in memory. Otherwise the move stands still, and says why.

**What that cost.** A move now waits for a receiver that is away. One that dies after the handover still takes the leaver's place, since that move cannot be called off.

**Which test shows it.** `no_move_goes_on_to_a_receiver_that_has_died` in `tools/cli/tests/processes/moves.rs`.
