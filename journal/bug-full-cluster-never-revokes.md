# After a load had met the quota, `pawl user remove` never succeeded

**Found by** independent testing.

**How it showed.** A bulk load ran into the quota, and some hundreds of writes ended `UNCERTAIN`. The command then exited with 3 for ever.

**The cause.** Members spent their margins on different writes, so some records reached too few. The others refused the sweep's stores for as long as they were full.

**The fix.** A store says whether it only finishes another's write. A full member takes such a store if the members that have room are no write quorum, up to four margins in all. Nothing is dropped, since a half-stored write may have been read. And a node now has so few large writes under way that they seldom spend the margin.

| Option | Verdict |
|---|---|
| Outrank the record with the old value, which needs no room | A higher version cannot be outranked |
| Take every finishing store | One full node among roomy ones would grow for no reason |
| Reserve room at the query | Needs a table of reservations that expire, and a restart loses it |

**The cost.** A full node can pass its quota by a quarter and 16 MiB. If two members are further past it than that, as after a restart with a far lower quota, the revocation still waits until they have room.

**The tests.** [`full_cluster_never_revokes`](../testing/bugs/mended/full_cluster_never_revokes.py), `a_full_member_that_is_needed_takes_a_half_stored_write_and_no_new_one` and `a_finisher_that_is_outbid_still_tells_full_members_that_it_brings_no_new_write`.
