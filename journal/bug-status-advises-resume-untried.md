# `pawl status` advised a resume without asking whether it could begin

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** A resume died after it had recorded its vouch, and a salvage died after its fence. The status advised `pawl resume`, which was refused. It gave the same bare advice where no disk matched a stop.

**Cause.** The status took the first step of a resume, but heeded only [one of its obstacles](bug-status-advises-refused-resume.md).

**Fix.** Wherever it would advise a resume, it gives that step's obstacle and the resume's own advice. For a frozen shard that too few members remember, it advises a salvage.

**Cost.** None that we know of.

**Test.** The last two in `tools/cli/tests/processes/advice.rs`.
