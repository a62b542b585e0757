# A read overtook a refused write while redis-py or ioredis waited to send it again

**Found by** independent testing, and a reading of those libraries.

**How it showed.** A redis-py cluster pipeline paused between two of its pieces, and returned `OK` for a rotation and then the retired version. With ioredis, a read that was made half a second after a write, while that was being refused, returned nil, and the write `OK`.

**The cause.** Both send a refused command again by themselves. The [bar](bug-bar-ends-at-the-wrong-place.md) on its key had ended by then, since the server can only guess what was sent before the repeat.

**The fix.** They are given a refusal that they do not send again, so a command's one reply is its place in the order. Both go by the text up to the first space, so a tab follows `TRYAGAIN` or `CLUSTERDOWN`. A program that looks at how the text begins sees no change.
ioredis gets this always, since its callers share a connection. redis-py gets it unless the command came by itself to an idle connection: its caller then waits for the repeat, and programs catch `TryAgainError`. The bars no longer need to know which of ioredis's commands commute.

**The cost.** These refusals now reach the program, where the cluster client would have hidden a brief fault or a node that was stopping. In a redis-py pipeline, plain or not, they are a `ResponseError` and no longer a `TryAgainError` or a `ClusterDownError`.

**The test.** `test_nor_does_it_when_the_pipeline_pauses` and the one after it in [test_pipelines.py](../testing/clients/test_pipelines.py), and `a_client_that_shares_its_connection_is_given_no_refusal_that_it_would_send_again` and the one after it in [ordering.rs](../enclave/resp/tests/session/ordering.rs), each with a mutation.
