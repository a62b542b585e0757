# ioredis's read overtook the `PAWL.SET` before it

**Found by** independent testing, and [left open](one-primary.md) for its cost.

**How it showed.** With ioredis's cluster client and no fault, a `GET` that was sent after a `PAWL.SET` of its key returned the retired value.

**The cause.** ioredis knows the keys of Redis's own commands only, and sends any other to a random primary.

**The fix.** It names the connection on which it asks for the map, and so does iovalkey. That connection is given one primary: the first node that is well. Other clients keep the map that saves traffic.

| Option | Verdict |
|---|---|
| Refuse its `PAWL.` commands, and name `SET ... VERSION` | Its other connections look like a plain ioredis's, which is safe and would be refused too |
| One primary, and no other node | A client that was given one address has nobody to ask when that node dies |
| One primary, and the rest as its replicas | `scaleReads` would send them reads, out of order |
| The rest as replicas of an empty range of slots | Chosen |

**The cost.** One node coordinates the requests of all of ioredis's cluster clients. [In an earlier trial](one-primary.md) of such a map, the busiest node spent twice the CPU on a request, and the network carried a fifth more bytes. A proxy on each machine spreads the load again.

**The test.** `test_ioredis_keeps_a_read_behind_a_versioned_write` in [test_pipelines.py](../testing/clients/test_pipelines.py), which used to be an expected failure.
