# In a cluster pipeline, a read ran ahead of the write before it

**Found by** independent testing.

**How it showed.** While two nodes restarted, redis-py's pipeline of `PAWL.SET k 8` and `PAWL.GET k` returned `OK` and version 7.

**The cause.** The write was refused and the read was run. The client then sent the write again by itself, and put the new reply in the old place.

**The fix.** A command that fails with `TRYAGAIN`, `CLUSTERDOWN` or `UNCERTAIN` bars its keys on that connection for [what had arrived when the error left](bug-bar-ends-at-the-wrong-place.md). We cannot bar them for longer: what comes after that may be from a client that has read the error, and must be served. So that the rest of a pipeline has arrived, the error is withheld until the input has paused for 10 ms. We first refused a barred command with `TRYAGAIN`. That mended redis-py, but ioredis sends each such command to a node that it draws at random. So ioredis is now given [no refusal that it would send again](bug-resent-refusal-is-overtaken.md). A read behind an uncertain write gets `ERR`. We tried `ERR` for every client, but callers take it for a mistake in their request. ioredis does the same after a broken connection, and with commands whose keys it does not know, such as `PAWL.SET`. Those never share a connection, so no server has a say. A command also waits until an earlier one on its key has been answered as a whole, since a failed `MGET` is sent again as a whole.

**The cost.** On a connection that many callers share, a read that is queued behind a failing write of its key now fails too, where it was served late. A refusal that was immediate takes 10 ms, and holds the replies beside it for up to 50 ms.

**The test.** `what_is_behind_a_failed_command_on_its_key_is_not_run` and the six after it in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and [test_pipelines.py](../testing/clients/test_pipelines.py).
