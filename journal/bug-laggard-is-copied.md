# Peers copied a failed disk's outdated values again and again

**Found by** independent testing.

**How it showed.** An idle node whose disk was full sent 84 MB a second. Another node's restart then stopped writes for up to 36 s.

**The cause.** A transfer finds that registers differ, but not whose are newer, so a member that is behind sends them all. Catch-ups went to any peer that differed, and recoveries to any that served.

**The fix.** A catch-up does not go again to a peer whose fingerprint is as it was at the last whole one. It also passes over peers that take no writes, if the rest are a read quorum. Recoveries, moves and collections turn to those last, until four transfers have failed.

**The tests.** [laggards.rs](../enclave/core/tests/replica/laggards.rs), each with a mutation.
