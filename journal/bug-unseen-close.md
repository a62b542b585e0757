# A write began after its client had closed the connection

**Found by** independent testing, for TLS, and by a reading of the code, for long pipelines. Release 0.4.1 has the first too, and the second was not tried on it.

Both need slow flushes, and a pipeline of `SET`s of one key. The client gives up after 3 s, closes, and writes a new value at another node. The next old `SET` then begins, and replaces it.

## The end of TLS

**The cause.** asyncio closes TLS with `close_notify`, and keeps the socket open. A node reads nothing while a command waits, so it saw no hang-up. With `redis.asyncio` the old value came back in three of four tries.

**The fix.** When input comes on a connection that has been busy for a second, and a command waits, the node decrypts up to 64 KB ahead. The end of TLS then counts as a hang-up. To go by the last record's length would need no buffer, but a record that has only a command's last two bytes looks the same.

**The cost.** Such a connection may hold 64 KB more. **The test** is [`tls_close_hides_hang_up`](../testing/bugs/mended/tls_close_hides_hang_up.py).

## A pipeline that fills the sockets

**The cause.** The hang-up waits in the client's kernel, behind the unsent commands. The server learns of it from the reset that answers its next reply, and the next write begins with that reply. A proxy looked 5 ms later, when it had accepted the write's offer. That showed in three of three tries. A node saw the reset in time in all three.

**The fix.** The proxy also looks for a hang-up after it has sent its replies, before the library runs. A local client's reset is there by then.

**The cost.** One more system call in such a turn. **The test** is [`write_begins_after_close`](../testing/bugs/mended/write_begins_after_close.py).

## A client that goes on sending

Independent testing found that a local proxy ran the rest of a pipeline of 300 `SET`s of 4 KB, for seconds after `redis.asyncio` had timed out and closed. Release 0.4.1 does so too.

**The cause.** asyncio's `close` keeps the socket open until it has sent its own buffer. The server gets no hang-up and no reset, only more commands, exactly as from a client that still waits. So no server can mend it.

**The remedy** is [a connection class](../examples/pawl_asyncio.py) that aborts the transport. [`test_resending.py`](../testing/clients/test_resending.py) holds with it, and is expected to fail without it.

## What is still open

The reset comes too late from a client that is further from the server than the replicas are. [`late_reset_hides_a_close`](../testing/bugs/late_reset_hides_a_close.py) drops it, and is expected to fail. An end of TLS behind over 64 KB is not seen in time either.

| Option, not built | Why not |
|---|---|
| Begin no write until the last reply is acknowledged | redis-py reads nothing until it has sent all, so its pipeline would never end |
| Refuse the writes of a busy connection whose socket is full | Refuses `redis-cli --pipe` with no fault |
