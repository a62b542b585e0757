# A scan during a catch-up

`scan_over_a_narrow_link.py` failed once in CI. A node refused the scan after 0.2 s, and the proxy after 1.8 s, though that test is about a scan that outlasts the deadline.

The script narrows every link to 10 Mbit/s straight after an import. In 15 more runs it held, and in the 7 where we counted, the links were idle when the scan began.
We then paused a node for 20,000 more keys, and woke it just before the narrowing. Both such runs failed, one after 0.1 s at the node and 2.3 s at the proxy, with four of the five links full.
So the import had probably left a member behind. The failed run kept no logs, so that is an inference.

**The cause.** A scan ran eight listings at once, and each asked every replica for a page of 32 KB. That is 1 MB at a time, or 0.85 s of such a link, and a catch-up took more of it.
The first listing alone decides whether the call is refused, and it has 1.8 s for each page. The proxy's hedges did the same to the other nodes.

**The fix.** A scan's later listings now begin only when its first has ended. In one run at 4 Mbit/s with a catch-up, the node had refused. In one with the fix, both it and the proxy answered.

**What we tried first.** Letting the first listing go on while its members answered anything would count a repeated page as progress. Letting it wait while they gave pages to other listings left two of four runs refused.

**The cost.** A call that lists several buckets takes one more round trip between nodes.

**The tests.** The script now scans again during the catch-up. At its 10 Mbit/s the old code failed only sometimes, and in none of our last four runs, which had [the catch-up's own fix](bug-narrow-catch-up-gains-nothing.md).
`a_scans_later_buckets_wait_for_its_first_and_end_at_the_deadline_though_pages_come` fails every time without the rule.
