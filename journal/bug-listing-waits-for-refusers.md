# A listing waited for replicas that had refused it

**Found by** the audit's `no-bound`.

**How it showed.** In a halted shard with notaries, a scan waited 0.4 s and got `TRYAGAIN`, where every other request got `CLUSTERDOWN` at once.

**The cause.** A listing was not sent again to a member that was answering other requests, since it was taken to be in that member's queue. That included members that had refused it, so the notaries were never asked.

**The fix.** A member that has refused a listing is not waited for.

**The cost.** None.

**The test.** `a_listing_turns_to_the_notaries_if_the_replicas_are_prompt_to_refuse_it` in [notaries.rs](../enclave/core/tests/coordinator/notaries.rs), with a mutation.
