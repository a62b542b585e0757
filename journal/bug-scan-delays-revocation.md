# A revocation waited for any user's scan

**Found by** a reading of the code.

**How it showed.** A node that took in 3 Mbit/s listed a shard of 700,000 long keys. `pawl user remove` then took 9.2 s, where it takes 3.5 s with no scan and few keys. It gives up on a drain after 10 s, though no run got that far.

**The cause.** A drain waited for every task, and a listing lasts for as long as its pages come.

**The fix.** It waits for no listing. A listing stores nothing, and its login is checked again before the reply. This costs nothing.

**The test.** `a_clearing_waits_for_no_listing`, with a mutation.
