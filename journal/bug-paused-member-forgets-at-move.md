# A member that was only paused during a move counted as restarted

**Who found it.** Independent testing.

**How it showed.** In a clone-safe cluster of five, one node was paused or cut off while another was retired. One other node then restarted, and the first came back. The shard took no writes until `pawl readmit`.
After three other restarts it halted, although two of its replicas had never restarted. No answer was wrong.

**What caused it.** A life crossed to a new side only if it had shown, during that move, that it had not been outlived. Any other began again, and a move does not wait for a member that is away.

**How it was fixed.** Such a life now keeps its memory, and answers nobody until it has the roll of a *sponsor*: one member of the new side that knows every life which the old side admitted. [The protocol](../docs/protocol.md#clones) has the argument.

We first thought of letting it cross unasked, if every read quorum of the members that stay is also one of the old side. That fails once it has missed two moves, since it cannot know the side in between.
Nor will any member that serves do as a sponsor. A leaver has not had to cross. And an earlier life that has missed a move and the move back sees no change of side, so it would let an earlier life from the side in between serve an old value with it.

**What that cost.** One more state of a member, and one more request in the peer format. Release 0.2 is never sent it, since it cannot be in a clone-safe cluster. For the one round trip, `pawl status` shows the member as recovering.
One that is still recovering begins again if it skips five memberships at once.

Independent testing found that our first fix called the shard halted while its only sponsor was paused. `pawl status` then advised a salvage, which lost a write that waiting would have kept.
The member now counts on a sponsor that is out of sight. `a_shard_has_not_halted_while_a_sponsor_may_be_out_of_sight` and [`unsponsored_member_fakes_halt`](../testing/bugs/mended/unsponsored_member_fakes_halt.py) show that.

**Which test shows it.** `a_member_that_was_away_for_a_move_has_not_restarted` and the three tests after it, in [clones.rs](../testing/sim/tests/scripted/clones.rs), each with a mutation.
The script [`paused_member_forgets_at_move`](../testing/bugs/mended/paused_member_forgets_at_move.py) plays the case on real processes.

## What is still open

A fenced member sponsors nobody, and one that is fenced before it has a sponsor loses its claim to remember the epoch. So if a `reset` or a `stop` is cut short while that member is still away, and three others then restart, only a salvage helps.
We have not tried to mend that. A fenced life has not had to cross, so the argument for sponsors does not cover it. [`fenced_member_sponsors_nobody`](../testing/bugs/fenced_member_sponsors_nobody.py) is expected to show it.
