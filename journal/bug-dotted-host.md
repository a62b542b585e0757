# A host with a last dot was planned, and then failed in some clients

**Found by** independent testing of [the fix for retirements](bug-retirement-spoils-certificates.md).

**How it showed.** A cluster was planned with hosts such as `n0.example.`. redis-py refused the nodes' certificates under the names in the slot map. Under release 0.2.0 it had worked, and our own client had not.

**The cause.** That fix left the dot out of the certificate, and not out of the map. OpenSSL wants the two alike, and rustls takes no name with a dot from a certificate.

**The fix.** `pawl plan` refuses such a host, as `pawl add` and `pawl certificate` already did. To drop the dot from the map too would have changed what the name resolves to.

**The cost.** A new cluster's hosts must be written without the dot. One that exists is not touched.

**The test.** `no_cluster_is_planned_with_a_host_that_no_certificate_can_name` in [tls.rs](../tools/plan/tests/plan/tls.rs).
