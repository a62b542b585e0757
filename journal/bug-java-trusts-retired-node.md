# Java trusted a retired node in spite of the new authority

**Who found it.** Independent testing.

**How it showed.** A Java client had the new `ca.pem` as its only authority, and still sent its password to a retired node.

**What caused it.** [A retirement](bug-retired-certificate-trusted.md) puts a name constraint in the authority's certificate, and Java takes only the name and the key from an authority that it trusts. An intermediate authority would not help, since the retired node would show the old one.

**How it was fixed.** [`PawlTls.java`](../examples/PawlTls.java) also refuses the keys that `cluster.json` lists. The guide and `pawl retire` say so. The older examples in Java and Go use the proxy, which refuses those keys itself.

**What that cost.** A Java client that connects straight to the nodes must copy that class. One that does not still trusts a retired node.

**Which test shows it.** `test_java_refuses_a_retired_nodes_key`, in `testing/clients/test_impostor.py`. It passes with that class, and is expected to fail with the usual settings. No Redis library is part of it.
