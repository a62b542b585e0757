# A member that was only paused during a move counted as restarted

**Who found it.** Independent testing.

**How it showed.** In a clone-safe cluster of five, one node was paused or cut off while another was retired. One other node then restarted, and the first came back. The shard took no writes until `pawl readmit`.
After three other restarts it halted, although two of its replicas had never restarted. No answer was wrong.

**What caused it.** A life crossed to a new side only if it had shown, during that move, that it had not been outlived. Any other began again, and a move does not wait for a member that is away.

**How it was fixed.** Such a life now keeps its memory, and answers nobody until it has the roll of a *sponsor*: one member of the new side that knows every life which the old side admitted. [The protocol](../docs/protocol.md#cells) has the argument.

We first thought of letting it cross unasked, if every read quorum of the members that stay is also one of the old side. That fails once it has missed two moves, since it cannot know the side in between.
Nor will any member that serves do as a sponsor. A leaver has not had to cross. And an earlier life that has missed a move and the move back sees no change of side, so it would let an earlier life from the side in between serve an old value with it.

**What that cost.** One more state of a member, and one more request in the peer format. Release 0.2 is never sent it, since it cannot be in a clone-safe cluster. For the one round trip, `pawl status` shows the member as recovering.
One that is still recovering begins again if it skips five memberships at once.

Independent testing found that our first fix called the shard halted while its only sponsor was paused. `pawl status` then advised a salvage, which lost a write that waiting would have kept.
The member now counts on a sponsor that is out of sight. `a_shard_has_not_halted_while_a_sponsor_may_be_out_of_sight` and [`unsponsored_member_fakes_halt`](../testing/bugs/mended/unsponsored_member_fakes_halt.py) show that.

**Which test shows it.** `a_member_that_was_away_for_a_move_has_not_restarted` and the three tests after it, in [clones.rs](../testing/sim/tests/scripted/clones.rs), each with a mutation.
The script [`paused_member_forgets_at_move`](../testing/bugs/mended/paused_member_forgets_at_move.py) plays the case on real processes.

## When a command was cut short

A fenced member sponsored nobody, and one that was fenced before it had a sponsor lost its claim to remember the epoch. So if a `reset` or a `stop` was cut short while that member was away, and three others then restarted, only a salvage helped.

We had thought that the argument for sponsors did not cover a fenced life. It does: such a life begins again rather than cross to a new side, so its roll is that of a life which was paused in its place. It now sponsors.
And a member that may yet find a sponsor puts off a fence for 3 s. A command leaves it out if it can, and otherwise waits that long. If the member reaches no sponsor in that time, it is fenced and counts as restarted.

`a_fenced_member_sponsors_one_that_was_away_for_a_move` has a mutation for each rule. [`fenced_member_sponsors_nobody`](../testing/bugs/mended/fenced_member_sponsors_nobody.py) plays the case on real processes.
