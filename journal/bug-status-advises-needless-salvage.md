# `pawl status` advised a salvage for a shard that a resume brought back

**Found by** independent testing.

**How it showed.** A stop was cut short, and one notary had missed its fence. The replicas and another notary then restarted. `pawl status` said that one notary remembered the shard, and advised a salvage. Two did, and `pawl resume` worked.

**The cause.** The status counted the members that were frozen and those that served, but never the two together, as a resume does.

**The fix.** It counts them together, if they remember the same epoch. Without that condition it advised a resume where only a salvage would do, as independent testing found.

**The cost.** None that we know of.

**The test.** The scripts [`status_advises_needless_salvage`](../testing/bugs/mended/status_advises_needless_salvage.py) and [`status_advises_futile_resume`](../testing/bugs/mended/status_advises_futile_resume.py).
