# go-redis ran a whole pipeline again after a refusal

**Found by** independent testing.

**How it showed.** go-redis 9.22, with no settings, sent a pipeline to the proxy, and its first command got `TRYAGAIN`. Nothing timed out, and no connection broke. A `SET` in it that had got `OK` ran again, and replaced another client's later write.
A `PAWL.SET` in it was reported as `STALE`, though it had been in force.

**The cause.** If a pipeline's first reply begins with `TRYAGAIN` or `CLUSTERDOWN` and a space, go-redis sends all its commands again, in plain and in cluster mode. [No server can tell](bug-resent-set.md) such a copy from a new write.

**The fix.** go-redis gets [a tab in place of that space](bug-resent-refusal-is-overtaken.md), as ioredis does. It gets it always, since the first command of a pipeline can arrive by itself, and be refused before the rest has come.

**The cost.** go-redis no longer hides a brief refusal by trying again, and its `IsTryAgainError` and `IsClusterDownError` do not match. `HasErrorPrefix`, which our example uses, does. A client that sets `DisableIdentity` is not recognised.

**The test.** `go_redis_is_given_no_refusal_for_which_it_would_run_a_pipeline_again` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), with a mutation. go-redis itself was run by hand, and the later write stayed.

## Other libraries

We read the pipelines of two more libraries. Jedis's send nothing again. The redis crate's blocking cluster client sends only the refused commands again, but its asynchronous one sends the whole pipeline if any command is refused.
`retries(0)`, which [the settings](../docs/clients.md#libraries) have, turns that off. We have not run that client.

A tab would cost that crate too much. It takes all the text up to the first space as the error's code, so no program could match `TRYAGAIN`. Its asynchronous callers also share a connection, so single commands look like a pipeline.
We [later found](bug-lone-refusal-sent-again.md) how to give it only to its cluster clients.
