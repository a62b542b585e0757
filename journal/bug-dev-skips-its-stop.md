# `pawl dev` skipped its planned stop

**Who found it.** Independent testing.

**How it showed.** It did so after a Ctrl-C during its start, while another command waited for a yes, and when its terminal was closed. The next run needed a salvage.

**What caused it.** It stopped only if it had seen every shard serve, gave up on a lock that was taken, and took the second hang-up for a second Ctrl-C. Printing to a closed terminal would have ended it too.

**How it was fixed.** It makes the stop unless the shards never left their halt, and then says so. It waits for the other command. A hang-up never counts as a second signal, and sends the terminal's output nowhere.

**What that cost.** It waits for as long as the other command runs, or until a second Ctrl-C.

**Which test shows it.** `ctrl_c_during_the_start_keeps_the_data`, `ctrl_c_waits_for_another_command_and_hang_ups_do_not_cut_that_short` and `closing_the_terminal_keeps_the_data` in `tools/cli/tests/processes/dev.rs`.
