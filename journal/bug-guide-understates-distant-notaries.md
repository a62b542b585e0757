# The guide understated what distant notaries cost

**Found by** independent testing.

**How it showed.** [The guide](../docs/deployment.md) said that a write makes two round trips to notaries at other sites, and writes took 3.5 to 9. It did not say that a site's return can need `pawl readmit`.

**What we measured.** The rig of `testing/bugs` put 60 ms between three notaries and a site, and between the notaries. The plan had the defaults and 8 shards, and the build was a release build on two cores.
One client of a node at the site sent `SET`, `PAWL.SET` and `SET NX` of new keys, 40 of each in a row and then 5 of each 2 s apart. The figures are round trips.

| The site | Its votes | Writes in a row: least, medians, most | Writes 2 s apart | A read's median | After its power cut |
|---|---|---|---|---|---|
| 5 nodes in one rack | 5 of 11 | 4.1, 4.1, 8.7 | 5.1 to 7.9 | 1.0 | It healed by itself |
| 9 nodes in three racks | 9 of 15 | 3.1, 3.2 to 4.1, 7.3 | 5.1 to 7.8 | 0.0 | It waited for `pawl readmit` |

A notary refused reads while the site was off, in both. The key that we read afterwards was there.

**The fix** is to the guide. The cost is the same as before.
