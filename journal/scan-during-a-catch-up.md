# A scan during a catch-up

`scan_over_a_narrow_link.py` failed once in CI. A node refused the scan after 0.2 s, and the proxy after 1.8 s, though that test is about a scan that outlasts the deadline.

The script narrows every link to 10 Mbit/s straight after an import. In 15 more runs it held, and in the 7 where we counted, the links were idle when the scan began.
We then paused a node for 20,000 more keys, and woke it just before the narrowing. Both such runs failed, one after 0.1 s at the node and 2.3 s at the proxy, with four of the five links full.
So the import had probably left a member behind. The failed run kept no logs, so that is an inference.

The script now waits until the links are at rest, and its scan, links and verdict are unchanged.

**The other case is open.** A catch-up that fills narrow links gets a scan refused, and we have not traced which request gives up. Add `--missed=20000` to the script to see it.
With [the page window](page-window.md), the node answered in both of two runs, but the proxy still refused.

The refusals mostly come after 1.8 s. A scan's first listing has that long for each page, and each waits in its link behind a page of up to seven other listings, while the catch-up takes the rest of the link.
A build whose first listing went on while its members answered anything held in one run, where the same build without that had failed in one. It was not kept, since a page that comes again would then count as progress.

A later build let the first listing wait while its members gave new pages to other listings. The proxy still refused in two of four runs, after 1.8 and 2.0 s, so that queue is not the whole cause and the rule was not kept.
The proxy also hedges each listing to other nodes, which fills their links too. We have not tried it without those hedges.
