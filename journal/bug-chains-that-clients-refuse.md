# A rotation accepted chains that stock clients refuse

Found by independent testing. After `--finish`, OpenSSL refused every node.

**Cause.** rustls checks almost nothing of a root.

**Fix.** `chains.rs` makes OpenSSL's strict checks too. A cluster whose authority fails them must rotate to a sound one before it can renew.

**Test:** `no_chain_is_accepted_that_openssl_would_refuse`.
