# The redis crate repeated a pipeline through the proxy

**Found by** independent testing, which read the code and then ran the client.

**How it showed.** The crate's asynchronous cluster client, with its default retries, sent a pipeline to a new proxy while the nodes were paused for 7 s. It got `TRYAGAIN` and a space, and sent the whole pipeline three times in all.
A plain `SET` in such a pipeline [runs again](bug-go-pipeline-sent-again.md), though it got `OK`.

**The cause.** A proxy decided whether a connection might be a cluster client's when it gave its name, by whether its address had fetched the map. The crate's first connection gives its name, then fetches the map, and is then kept for keys.
So the first cluster client of each address passed for a plain one. redis-py's two cluster clients were tried too, and got the tab.

**The fix.** A proxy knows the crate's cluster client [as a node does](bug-lone-refusal-sent-again.md), by its `PING` or `READONLY`. That needs no memory, so it also holds after a restart. The same run then sent the pipeline once.

**The cost.** A pool that pings its new connections gets the tab from a proxy too.

**The test.** `test_so_does_only_its_cluster_client_at_a_proxy` in [test_pipelines.py](../testing/clients/test_pipelines.py) runs the blocking cluster client, which greets in the same way.
`the_redis_crate_is_given_no_refusal_for_which_it_would_run_a_pipeline_again` in [ordering.rs](../enclave/resp/tests/session/ordering.rs) now has a proxy too.
