# A distant proxy could not change a key that a near client wrote often

**Found by** independent testing of [offers](offers.md), before their release.

**How it showed.** With no fault, a stock client set a hash's field 50 times a second at one node. A proxy 40 ms away set another field, and eight of eight were `UNCERTAIN`. So were `DEL`s against `SET`s.

**The cause.** A change's promise must now outlast its offer's round trip. Only rounds of the same coordinator waited for that. A rival at another node paused for about a millisecond, and outbid it.

**The fix.** A change that has lost already bids ahead of the clock by twice its age, which is then at least one round trip. A rival that finds such a reservation above every record now repeats its query and bids no higher. It stops when the record comes, its clock passes the bid, or it is 0.4 s old.

Having replicas refuse the rival was not tried. Two changes that each held some replicas would have waited for each other.

**The cost.** The proxy's eight writes took 1.1 s in one run, against 0.4 s in 0.4.1, since each still loses its first try. The near client waits meanwhile. If a sender or its node dies with such an offer open, the key's other writes wait up to 0.4 s.

**The tests** are `testing/bugs/mended/distant_proxy_starves.py` and `a_rival_gives_way_to_an_offer_but_not_for_ever`.
