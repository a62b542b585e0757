# In a cluster pipeline, a read ran ahead of the write before it

**Found by** independent testing.

**How it showed.** While two nodes restarted, redis-py's pipeline of `PAWL.SET k 8` and `PAWL.GET k` returned `OK` and version 7.

**The cause.** The write was refused and the read was run. The client then sent the write again by itself, and put the new reply in the old place.

**The fix.** A command that fails with `TRYAGAIN`, `CLUSTERDOWN` or `UNCERTAIN` bars its keys on that connection until the error has left and the socket is empty. We cannot bar them for longer: what comes after that may be from a client that has read the error, and must be served. A command also waits until an earlier one on its key has been answered as a whole, since a failed `MGET` is sent again as a whole.

**The cost.** On a connection that many callers share, a read that is queued behind a failing write of its key now fails too, where it was served late.

**The test.** `what_is_behind_a_failed_command_on_its_key_is_not_run` and the four after it in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and [test_pipelines.py](../testing/clients/test_pipelines.py).
