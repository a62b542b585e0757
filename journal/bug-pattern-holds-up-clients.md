# A scan's pattern held up other clients

**Found by** independent testing of release 0.4.1.

**How it showed.** A `SCAN` whose pattern nearly matched long keys held up the node's other clients for 1.9 s.

**The cause.** The matcher tried each start after a star in turn, which takes up to the square of a key's length.

**The fix.** It tries all the starts at once, with a bit for each. A byte of a key now takes at most nine steps, whatever the pattern.

**The test.** `a_near_match_takes_little_longer_than_a_plain_miss` in [glob.rs](../enclave/resp/src/glob.rs).
