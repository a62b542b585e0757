# A proxy that had made only plain writes let a held write undo a reset

**Found by** independent testing.

**How it showed.** A proxy had acknowledged 20 plain `SET`s in a shard, and read nothing there. A write that the network held then undid a reset.

**The cause.** Its guesses of the first epoch were right, so no reply ever named an epoch, and it [bound its connections](bug-connection-outlives-reset.md) to none.

**The fix.** A guess that is written shows its epoch, unless the node is of release 0.2 and could not check it.

**The cost.** None.

**The test.** `a_guess_that_is_written_shows_its_epoch_unless_the_node_could_not_check_it` in [direct/writes.rs](../tools/client-core/tests/direct/writes.rs), with a mutation.
