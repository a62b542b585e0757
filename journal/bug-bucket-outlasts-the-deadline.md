# A scan failed if one bucket took over 1.8 s

**Found by** a reading of the code.

**How it showed.** With 256,000 keys of 490 bytes in a shard, and links of a few Mbit/s, `PAWL.SCAN` got `TRYAGAIN` at its first bucket, through a node and through a proxy.

**The cause.** A listing had the deadline of any request, at the node and in the library. And a page could be 250 KB, and was asked for again every 100 ms until it came, so its copies choked the link.

**The fix.** The first listing of a call goes on while new pages come. The library waits for it while the node that it first asked is alive. A page has at most 32 KB of keys.
That node may be quiet for 2.8 s, as any connection may, so a silent one holds the call for that long. At first it had 1.8 s, and on a busy machine the script failed for that in 20 of 36 runs.
A member whose page is late is [sent a short request](../enclave/core/src/coordinator/list.rs), and is asked again only if that is answered first.

**The cost.** A scan's call can take longer than a client's timeout. Long keys take up to eight times as many round trips, and a page that is really lost takes one more.
The first bucket's pages share the link with those of seven others, so below about 5 Mbit/s a call needs `COUNT 1`.

**The tests.** `a_scans_first_bucket_goes_on_while_pages_come_and_no_longer` and `the_answers_to_soundings_end_no_listing` in [listings.rs](../enclave/core/tests/coordinator/listings.rs),
`a_long_listing_is_awaited_while_its_node_lives` and the test after it in [deaths.rs](../tools/client-core/tests/direct/deaths.rs), and the script [`scan_over_a_narrow_link`](../testing/bugs/mended/scan_over_a_narrow_link.py).
