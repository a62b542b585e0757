# `resume --clone-safe` revived lives without a roll

**Found by** independent testing of [an earlier fix](bug-lives-from-before-the-option.md).

**How it showed.** A rack missed the vouch of one `resume` and the `stop` after it. `resume --clone-safe` let it pass, and sent it the old vouch. After a second cut, a clone and a move, the first copies answered version 1 while version 3 was in force.

**The cause.** The check took every fenced member to be at rest, even one whose ballot had been vouched for. To withhold the old vouch would not do, since the host can keep the first copy of it.

**The fix.** A fenced member passes only if its ballot is above every epoch that was vouched for. The command names any other, which must be restarted.

**The cost.** Nothing more.

**Since then.** A change of the defence [begins a generation](cells-and-the-operator.md#choices), which ends such a member's process, so the check has gone. [clone_safe.rs](../tools/cli/tests/processes/clone_safe.rs) tests that.
