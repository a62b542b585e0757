# Just after a rack had died, a write that no node could make was told to try again

**Found by** a failure of `notaries_at_their_quota_refuse_writes_until_something_is_deleted` on a busy machine.

**How it showed.** The notaries reached their quota 0.4 to 0.8 s after a rack had been killed. A write got `TRYAGAIN`, where a moment later it got `OOM`.

**The cause.** A node [turns `OOM` into `TRYAGAIN`](bug-quota-says-tryagain.md) if another could make the write with a member that it has lost. It judged that by its peers' last reports, which still showed the rack alive and the notaries with room.

**The fix.** It does so only for a write that has waited for an absent member. One that is refused at once has heard from too many members that they lack room, so no node could make it.

**The cost.** None.

**The test.** The script [`full_notaries_say_tryagain`](../testing/bugs/mended/full_notaries_say_tryagain.py).
