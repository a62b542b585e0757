# Clients still trust a retired node's certificate

**Found by** a reading of the code. It is open.

**How it shows.** A node is retired while it is off. Its host starts it again, out of its peers' reach. A stock client accepts its certificate, and logs in.

**The cause.** A stock client checks only that the cluster's authority signed the certificate, and nothing revokes one. [The threat model](../docs/threat-model.md#a-cluster-that-changes) says what such a node can and cannot do.

**Why it is open.** Stock clients would have to fetch a list of revoked certificates, or be given a new authority after each retirement.

**The test.** [`retired_certificate_trusted`](../testing/bugs/retired_certificate_trusted.py) is expected to show it. In its control the host starts a node of another cluster, and the client refuses that.
