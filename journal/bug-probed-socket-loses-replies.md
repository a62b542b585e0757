# A slow pipeline lost its replies when its connection was closed

**Found by** a reading of the code, after [an earlier attempt](bug-full-window-hides-silence.md#a-window-that-had-filled-earlier) had done the same to all pipelines. Release 0.4.1 does not set the option that causes it.

**How it showed.** Flushes took 60 ms. A client sent 45 `GET`s of 4 KB, 25 `HSET`s and `QUIT`, and began to read after 9 s. All 25 writes were made, and it got the reply of none. A SIGTERM in place of the `QUIT` did the same, at a node and at a proxy.

**The cause.** A server that has been busy for a second has a full window probed each second, by `TCP_RTO_MAX_MS`. Linux resets a closed socket whose probes have slowed to that limit, and drops what it has not sent.

**The fix.** The limit goes back to the kernel's default before a close. A stopping server puts it back as soon as a connection's commands have ended, since the exit may be what closes it.

**The cost.** One system call for each close. A server that is killed cannot make it, and its clients must treat a broken connection as `UNCERTAIN` in any case.

**The test.** [`probed_pipeline_loses_replies`](../testing/bugs/mended/probed_pipeline_loses_replies.py), in all four forms.

## Input for a closed socket

Independent testing found that a slow reader still lost replies if it sent after the close, or had unread input at a SIGTERM. Linux resets such a socket, and drops what it has not sent.

**The fix.** A server closes no socket until its replies have left, or its client has taken none for 10 s. It discards the input meanwhile, since redis-py reads nothing until it has sent all. This one step, [`Linger`](../enclave/trust/src/tcp.rs), now comes before every close, and also puts the limit back.

To discard the input and close at once would do for unread input, but not for a client that sends again, as one that pings does.

**The cost.** A client that does not read can hold up a server's exit for 10 s, where it was 2 s at a node and 3 s at a proxy. **The test** is [`close_resets_slow_reader`](../testing/bugs/mended/close_resets_slow_reader.py).
