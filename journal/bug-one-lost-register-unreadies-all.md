# With one lost register, no node was ready while any member was off

**Found by** independent testing, before any release had it.

**How it showed.** A cluster kept one register that release 0.2 had lost. One notary was switched off, and `/readyz` failed on all seven other nodes, though the shard read and wrote.

**The cause.** A node [is not ready](bug-values-without-a-disk.md) while it lacks a value that another member may have. It judged by the present reports alone, so a member that had shown that it lacked the value might have it again as soon as it went away.

**The fix.** A member that lacks values remembers how many each other member lacked when it last served. One that comes back with more is searched as before, and the node is not ready meanwhile.

**What is left.** The memory ends with a restart or a new epoch. So a member that has a lost register and starts while another is off is not ready until that one serves, or the register is written anew.

**The cost** is that readiness may follow the reports by one poll, which is half a second.

**The test** is `a_value_that_is_lost_for_good_is_not_sought_again_when_a_member_goes_away` in `testing/sim/tests/scripted/upgrades.rs`.

The search for bare tags and its tests [have since been deleted](inert-bare-tags.md).
