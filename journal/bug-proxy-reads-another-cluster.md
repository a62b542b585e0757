# Without TLS, a proxy read and wrote another cluster

**Found by** independent testing.

**How it showed.** A dead node's machine became a node of a second cluster of the same shape. The first cluster's proxies returned the second's values, and had writes acknowledged that their own cluster lacked.

**The cause.** Neither the welcome nor `cluster.json` named the cluster. A client compared only routes, and a new one had none.

**The fix.** Both now have the cluster's id, and [every dial](../tools/client/src/dial.rs) compares them, with or without TLS. An older folder has the id in the name of the authority in its `ca.pem`. A client with no folder keeps to the first cluster that it meets.

A node of release 0.5.0 gives no id. With TLS, its certificate and the password show whose it is. Without, nothing does, so it is refused.

**The cost.** A cluster with `--insecure-clients` must upgrade its nodes before its proxies. A running client no longer follows a cluster that is planned anew at the same addresses.

**What is left.** Proxies of release 0.5.0 skip the id. A stock client that connects straight to an insecure node has nothing to check.

**The tests.** [`proxy_reads_another_cluster`](../testing/bugs/mended/proxy_reads_another_cluster.py), also with `--old-folder`, and `a_client_with_no_folder_keeps_to_the_cluster_that_it_met_first` in [connections.rs](../tools/client/tests/connections.rs).
