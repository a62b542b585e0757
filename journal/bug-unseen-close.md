# A write began after its client had closed the connection

**Found by** independent testing, for TLS, and by a reading of the code, for long pipelines. Release 0.4.1 has the first too, and the second was not tried on it.

Both need slow flushes, and a pipeline of `SET`s of one key. The client gives up after 3 s, closes, and writes a new value at another node. The next old `SET` then begins, and replaces it.

## The end of TLS

**The cause.** asyncio closes TLS with `close_notify`, and keeps the socket open. A node reads nothing while a command waits, so it saw no hang-up. With `redis.asyncio` the old value came back in three of four tries.

**The fix.** When input comes on a connection that has been busy for a second, and a command waits, the node decrypts up to 64 KB ahead. The end of TLS then counts as a hang-up. To go by the last record's length would need no buffer, but a record that has only a command's last two bytes looks the same.

**The cost.** Such a connection may hold 64 KB more. **The test** is [`tls_close_hides_hang_up`](../testing/bugs/mended/tls_close_hides_hang_up.py).

## A pipeline that fills the sockets

**The cause.** The hang-up waits in the client's kernel, behind the unsent commands. The server learns of it from the reset that answers its next reply, and the next write begins with that reply. A proxy looked 5 ms later, when it had accepted the write's offer. That showed in three of three tries. A node saw the reset in time in all three.

**The fix.** On a connection that has been busy for a second and has unread input, no write begins with a reply. It waits until that reply has been acknowledged, or two round trips have brought no reset. A reset can be lost, so the second counts only if the client has been heard within 0.1 s. The same holds after an early half close, since the full close then sends nothing. Nodes and the proxy share the rule, in [`hang_up.rs`](../enclave/resp/src/hang_up.rs).

| Option | Verdict |
|---|---|
| Look for the reset just after sending | Built first, at the proxy. It comes in time only from a local client |
| Refuse the writes of a busy connection whose socket is full | Refuses `redis-cli --pipe` with no fault |
| Read all the input, to see its end | Takes memory without limit |
| Wait until the client has taken every reply | redis-py reads nothing until it has sent all, so its pipeline would never end |
| Wait for the acknowledgement of what has left | Linux puts that off for 40 ms or more, for each write of one key |
| The same, but stop waiting once a reset would have come | Chosen. A client that has left replies unread needs no wait, since its close is a reset |

**The cost.** After its first second, such a pipeline waits two round trips to its client for each batch of writes. A wait under 0.3 ms is polled for. With a timer, 3,000 writes of one key from a local client took 6 to 12 s in place of 3.5 to 5 s, in a debug build. **The tests** are [`write_begins_after_close`](../testing/bugs/mended/write_begins_after_close.py), [`late_reset_hides_a_close`](../testing/bugs/mended/late_reset_hides_a_close.py) and [`hang_ups.rs`](../enclave/resp/tests/session/hang_ups.rs).

## A client that goes on sending

Independent testing found that a local proxy ran the rest of a pipeline of 300 `SET`s of 4 KB, for seconds after `redis.asyncio` had timed out and closed. Release 0.4.1 does so too.

**The cause.** asyncio's `close` keeps the socket open until it has sent its own buffer. The server gets no hang-up and no reset, only more commands, exactly as from a client that still waits. So no server can mend it.

**The remedy** is [a connection class](../examples/pawl_asyncio.py) that aborts the transport. [`test_resending.py`](../testing/clients/test_resending.py) holds with it, and is expected to fail without it.

## What no server can mend

A client whose socket stays open goes on acknowledging replies. If it has only queued the end of TLS, behind over 64 KB, it is the client above, and has the same remedy.
A write that had begun before a hidden close is not called off. It is one whose reply was lost, and may take effect until its deadline.
