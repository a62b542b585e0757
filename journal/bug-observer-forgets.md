# A copy of the observer's folder called a whole cluster down

**Who found it.** Independent testing.

**How it showed.** Once the five first nodes had been replaced, `status` with that copy found no node, though it had shown each new one.

**What caused it.** It adopted newer manifests only in memory.

**How it was fixed.** It saves them in its folder, with the addresses.

**What that cost.** A copy that is read-only or never used still falls behind.

**Which test shows it.** `a_copy_of_the_observers_folder_outlasts_the_nodes_that_it_was_made_with` in `tools/cli/tests/processes/moves.rs`.
