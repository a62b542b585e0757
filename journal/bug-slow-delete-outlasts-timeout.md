# A proxy's DEL of several keys could outlast its client's timeout

**Found by** a reading of the code.

**How it would show.** A proxy [reads the keys first](bug-proxy-deletes-in-part.md), which may take 1.8 s, and the deletes may take 2 s more. So one could be ranked after a client had given up at 3 s, and replace what that wrote next. It was not seen on real nodes.

**The cause.** The reads did not count toward the second for which [a write may wait](bug-held-write-undoes-reset.md).

**The fix.** They do. After slower reads nothing is deleted, and the reply is `TRYAGAIN`.

**The cost.** Where reads take over a second, such a `DEL` is refused though it might have been done.

**The test.** `a_proxy_deletes_nothing_once_its_reads_of_the_keys_have_taken_long` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), with a mutation.
