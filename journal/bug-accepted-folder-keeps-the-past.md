# An old folder that was accepted kept two things that were out of date

**Found by** independent testing.

**How it showed.** Two nodes had been rebuilt under new names. A copy of the operator's folder from before went on calling the dead ones, so it had no write quorum and could not be brought up to date.
And a copy from before clone safety was turned off made the next salvage clone-safe, though it had been accepted with `--no-clone-safe`. Three restarts then no longer healed.

**The cause.** A folder's `addresses.toml` outranks the manifest beside it, and the runbook has the newer manifest copied in by hand. The ledger that replaced the lost one kept the old one's word on clones, and that outranks the folder's option.

**The fix.** `pawl resume --accept-old-folder` tries the manifest's address for each node that does not answer, and corrects the folder's files if it answers there. So an address that was edited on purpose stays.
The new ledger takes the same answer about clones as the option does: the nodes' if any remembers, and otherwise the operator's.

**The cost.** One more survey, or two if a node has moved. A moved node that is off is found only when the command is run again.

**The tests.** `a_backup_that_is_accepted_finds_the_nodes_that_were_rebuilt_under_other_names` and `nor_does_one_from_before_it_was_turned_off_turn_it_on`, in `tools/cli/tests/processes/old_folders.rs`.
