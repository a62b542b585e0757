# A read said that a versioned key had never been written

**Found by** independent testing, which forced the order of messages. Random delays did not show it in about 330,000 requests.

**How it showed.** A `PAWL.GET` overlapped a versioned delete, a repeat of it, and a higher version that had reached one replica. It answered version 0. The same read made `pawl export` [leave the key out](bug-export-omits-versioned-delete.md).

**The cause.** A reader that is outbid goes on as a change, at the highest version that it has met. Replicas leave out records below the query's version. The answer had one `None` for that and for an absent key, and the coordinator waited for a missing record only if it had a value.

**The fix.** The answer is now a `Found`: nothing, a record, or a record that was withheld. Only the first two have contents. A batch can apply a withheld record only to a write that replaces it unread. In any other case the coordinator asks again at the record's own version. It used to wait for that record until the deadline, if it had a value.

**The same mistake elsewhere.** An empty string stood in for a withheld value. A `SET ... GET` could be given it, if it shared a round behind a `SET` that was refused for its epoch, and the round had met a higher version. There is no stand-in now.
A reply that withheld a record also replaced the same record in hand. Replies of one tag are now merged.

We read the other paths for it. A read's reply already tells an absent key from one that was left out, by `Lack::Record`. A listing calls a key deleted only on the word of members whose last page has come. A watch's excerpt has `None` only for a broken feed.

**The cost.** Reads pay nothing. A query's answer that withholds a record is one byte longer.

**The tests** are in [withheld.rs](../enclave/core/tests/coordinator/withheld.rs), and [`read_forgets_version_of_delete`](../testing/bugs/mended/read_forgets_version_of_delete.py).
