# A move that was abandoned after an unseen Handover gave stale reads

**Found by** independent testing.

**How it showed.** The network split just as `pawl retire` had signed Handover, and only two of the new members got it. A colleague on the other side abandoned the move. Four old members acknowledged version 7, and those two went on answering version 6.

**The cause.** One step both ended the right to abandon and moved the reads. Two operators could each sign a successor of Joint, and the quorums of those did not meet.

**The fix.** A new membership, Committed, ends that right first, and has Joint's quorums. Handover follows only once it is complete.

To demand the new members for an abandonment would fail just when it is needed, since they may be dead. To read from both sides under Handover would change every reader. We repeat the copy under Committed, and do not carry its proof over from Joint, so that no rule of the replicas changes. The first copy stays, so that a move whose copy is stuck can be abandoned.

**The cost.** Each move takes one more manifest, confirmation and comparison. `status --json` has the stage `committed`.

**An abandonment that was never sent.** A colleague may sign one while the first command is dead, or paused past its turn. It outranks Committed, so it could reach the old members after Handover has reached the new. The command therefore signs again, and confirms that, unless it was the last to sign. [`paused_move_misses_abandon.py`](../testing/bugs/mended/paused_move_misses_abandon.py) shows it. The nodes keep the date of the last signature only in memory, so a paused command misses it if all that heard it have restarted. That was not tried.

**The test.** `a_step_that_another_operator_did_not_see_gives_no_stale_read` in [move_steps.rs](../testing/sim/tests/scripted/move_steps.rs). The scripted runs that needed the step before Handover now use Committed. The two `unsent_step` scripts leave Committed unsent in place of Handover, and also demand that the move stays off.
