# A plain SET that the network holds replaces a later one

**Found by** independent testing. It is not fixed, and this page shows why no server can fix it.

**How it shows.** A stock client sends `SET key 1` on an open connection, and the network holds it. The client times out, and its `SET key 2` on another connection is acknowledged. The first then arrives, and 1 is back.

**Why no fix is possible.** Take two runs. In the first, that is what happens. In the second, the two connections belong to two programs. One writes 2. The other hears of that, and then sends `SET key 1` on its idle connection, which the network delivers at once.
The servers receive the same bytes at the same times in both. A command does not say when it was sent. Nor does TCP, whose timestamp is that of the last retransmission. Any goodbye that the first client said is held behind its write.
In the second run the write must replace 2 if it is acknowledged. So it does in the first run too, unless the server refuses it in both.

That would mean refusing each write whose connection is older than the register's last write from elsewhere. No reply can renew a connection, since more of a held pipeline may follow any reply. So two programs that share a register would have to connect again
for every write. We [pay that price for a reset](bug-connection-outlives-reset.md), which is rare, and which versions cannot survive.

The history is still linearizable, since a write that has timed out may take effect at any later time. The harm is to a program that takes a timeout for a refusal.

**What helps.** The writer has to rank the write before it leaves. `PAWL.SET` does, and so does the library. A proxy does too, so with one on the client's own machine there is no network to hold the write.

**The test.** [`held_set_replaces_later_one`](../testing/bugs/held_set_replaces_later_one.py) is expected to show it. In its control the writes have versions, and the later one stays.
