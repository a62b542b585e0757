# A brief fault made the proxy refuse a bulk load long afterwards

**Found by** independent testing. It came with [the limit on waiting behind failures](bug-write-behind-watches.md).

**How it showed.** Two nodes paused for 2.5 s under `redis-cli --pipe`, on a Unix socket. Of 400,000 `SET`s, 317,795 were refused, against 176 in 0.4.1. Most were told that an earlier command on their key had failed, which was untrue.

**The cause.** Writes were refused to the end of the pipeline, and a bulk load has no end. Past 1,024 refused keys, every key was barred as well.

**The fix.** A Unix socket shows exactly what its client has sent, so after failures only that is refused. This does not apply after a stall, nor to a library that may queue commands inside its process. Keys past the first 1,024 go into a Bloom filter of 64 KiB, so that other keys are seldom barred.

Over TCP the refusals still run to the pipeline's end, or for 2.8 s on a connection that may be shared. Megabytes of writes may really have waited in the client's socket, and the server cannot tell how many.

**The test.** `failures_cost_a_load_on_a_unix_socket_only_what_it_had_sent` and `however_many_keys_are_barred_others_are_not`, in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
