# After a retirement, the library refused sound nodes

**Who found it.** Independent testing.

**How it showed.** The nodes' certificates also had a name such as `*.pawl`, or one that ends with a dot. Once any other node had been retired, `pawl get` reached none of them.

**What caused it.** rustls passes over a name that it finds malformed when it looks for the host's. But it refuses the whole certificate when it checks name constraints, which [a retirement](bug-retired-certificate-trusted.md) gives the authority.

**How it was fixed.** The library and the proxy leave the constraints out, since they refuse retired nodes by their keys. For other clients' sake, `pawl certificate` and `pawl add` refuse such names.
That left the certificates that had them already. So a node's own name is now an IP address, since rustls holds no DNS name against a constraint on those. `pawl plan` [refuses a host with a last dot](bug-dotted-host.md).

**What that cost.** The library and the proxy need the new `cluster.json`, and the new `ca.pem` alone no longer tells them of a retirement.

**Which test shows it.** The one in `tools/plan/src/certificates.rs`, since no command can now issue such a name. `a_retirement_shuts_out_that_node_alone_for_either_kind_of_client` and the test after it are in `tools/plan/tests/plan/tls.rs`.
