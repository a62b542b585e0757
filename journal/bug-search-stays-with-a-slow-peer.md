# A catch-up or a search stayed with a slow peer

**Found by** a reading of the code.

**How it showed.** In a test, one peer took a minute over each page and another answered at once. A replica that had begun to catch up from the first, or to search it for a lost value, waited for it. One that was recovering did not serve meanwhile.

**The cause.** Since [the fix for narrow links](bug-recovery-on-a-narrow-link.md), a page that is on its way never times out. Only [the copying of witnesses](bug-recovery-stays-with-a-slow-witness.md) had learnt to leave a slow peer.

**The fix.** All of them now go by that one rule: leave a slow peer for one that owes this node no page, and double the wait each time. A search comes back to the slow peer afterwards, since it may be the only one that has the value.

**The cost.** Each departure wastes the page that was on its way.

**The tests** are in `enclave/core/tests/replica/narrow_links.rs`.

The search for bare tags and its tests [have since been deleted](inert-bare-tags.md).
