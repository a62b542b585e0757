# A dead link kept a writer's revocation from succeeding

**Who found it.** Independent testing.

**How it showed.** A machine lost its power, and its node was rebuilt elsewhere. Every node was sound, but `pawl user remove` exited with 3 each time. It did so too for about a minute after a long cut had been mended.

**What caused it.** [A clearing](bug-removed-users-write-lands.md) waits for a mark on every link. Only the end that sends requests ever gave up on a silent link, so one that the lost machine had dialled stayed until TCP gave up.

**How it was fixed.** A link that owes a mark falls under the rule for any that owes a reply, and is closed after 2.8 s of silence. The clearing's argument already allows that, since a closed link brings nothing more.

**What that cost.** A clearing that meets such a link takes 2.8 s longer. A peer that is paused for that long during a clearing must dial again.

**Which test shows it.** `a_revocation_closes_a_link_that_stays_silent_and_succeeds`, in `tools/cli/tests/processes/drains.rs`. The test that a held write fails the command now keeps its link from going silent.
