# Clients still trusted a retired node's certificate

**Who found it.** A reading of the code.

**How it showed.** A node was retired while it was off. Its host started it again, out of its peers' reach. A stock client accepted its certificate, and logged in. Whoever took the key from a discarded machine could have given any answer.

**What caused it.** A client checked only that the cluster's authority had signed the certificate, and nothing revoked one.

**How it was fixed.** A list of revoked certificates would not do, since `redis-cli` and the redis crate take none. A new authority would need a new certificate on every node at once.
But TLS libraries, [except Java's](bug-java-trusts-retired-node.md), obey the name constraints of the authority that they trust. So each certificate now has a name that is its node's alone, and `pawl retire` writes `clients/ca.pem` again, with the same key, and with that name excluded.
The library and the proxy [instead](bug-retirement-spoils-certificates.md) refuse the node's key, which `clients/cluster.json` now lists. They read that file for each connection, and resume no session.

**What that cost.** Clients must be given the two files after a retirement. One that keeps the old files works as before, and trusts the retired node. The library reads one more small file for each connection.

**Which test shows it.** The tests with `retired_nodes` in their names, in `testing/clients/test_impostor.py`, put the retired key in the host's own server and try each documented client against it.
`a_running_client_refuses_a_retired_node_once_its_folder_says_so` is in `tools/plan/tests/plan/tls.rs`.

**What is still open.** A certificate that release 0.2.0 issued has no name of its own, so stock clients cannot be told to refuse it. `pawl retire` says so. Excluding its host's name would also shut out any node that has that name among its own,
now or later, and the operator's folder does not record those names. Such clients are safe behind the proxy. `test_redis_cli_refuses_a_retired_nodes_certificate_of_release_0_2` is expected to fail.

**What no file can mend.** A client that keeps its old files, and is led to the retired node, sees just what it saw before the retirement. Independent testing agrees.

Release 0.2.0 gave every node the subject `Pawl node`. If a live node also has all the retired one's names, no constraint of an authority tells them apart. `pawl rotate-keys` shuts such a certificate out, and does so for Java too.

**A fix that is left to try.** Nodes on separate hosts have names of their own, and one excluded name refuses the whole certificate. Independent testing showed that with OpenSSL, on certificates made for the purpose. `retire` would have to read the live nodes' names first, and `add` would have to lift the exclusion for a host that is used again. That was not built.
