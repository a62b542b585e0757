# A command died in mid-procedure if it could not print

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** With its output on a full disk, `pawl dev` aborted and took its nodes with it, with no planned stop. `pawl user remove` died between signing the list and telling the nodes.

**Cause.** The printing macros panic on any error but a closed pipe.

**Fix.** The commands print through `output.rs`, which notes the failure and goes on. A command that has lost output ends with code 1, and says that all else was done. One that needs a yes does not ask for it. The exit code of `pawl dev` says only whether it stopped, and it no longer needs to redirect its output at a hang-up.

**Cost.** With `--yes`, a command goes ahead although nobody could have seen its report. `pawl bench`, `check` and `chaos` print as before.

**Test.** `an_output_on_a_full_disk_keeps_the_data` in `tools/cli/tests/processes/dev.rs`, and `a_command_whose_output_cannot_be_written_does_its_work_and_says_so` in `full_disks.rs`.
