# A pause after a fence made every member forget

**Found by** independent testing.

**How it showed.** The nodes were paused for over five seconds just after `stop` had fenced them. Afterwards neither `stop` nor `resume` worked, and only a salvage was left.

**The cause.** A member whose fence is five seconds old begins again if a read quorum serves without it. It went by reports, and on waking those were from before the fence. So each believed that the others served.

**The fix.** Reports only say whom to ask. The member begins again once a read quorum has answered it as witnesses. The request is an empty fetch, which 0.2.0 answers too.

**The cost.** A member that is left behind begins its recovery one round trip and one poll later.

**The test.** `operator::fenced_members_do_not_give_up_their_memory_on_reports_from_before_the_fence`.
