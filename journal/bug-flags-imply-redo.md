# Two flags of a salvage implied `--redo`

**Found by** independent testing.

**How it showed.** `--despite-stop` and `--other-history=keep` each took everything from the disks that had missed an earlier salvage, with no question. So one disk that a restore had left behind undid it, though the operator had only answered a question about a stop.

**The cause.** Both flags were written for the operator who mends a mistake, and counted as `--redo`.

**The fix.** Each answers only its own question. The salvage asks for `--redo` or `--no-redo` if that matters, and `--no-redo` may now stand beside `--despite-stop`.
The test then found that to keep another history hid the last salvage from the disks that had missed it, since the merged epochs seemed to lie between them.

**The test.** `scripted/objections::no_other_choice_redoes_a_salvage`, and `rollback::the_operator_chooses_between_a_disk_that_matches_a_stop_and_those_that_differ` on real nodes.

The same testing had found that a forgotten delete raised no question of `--redo`. That was of an earlier commit: four variants on real nodes all asked. The seeded chains now demand the question for deletes too, and 800 seeds pass.
