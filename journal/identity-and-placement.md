# Identity, credentials and placement

## Peers pin raw keys

A certificate is checked against a clock, and the clock is the host's. The manifest already lists every node, so a
certificate authority would add nothing either. Peers present bare Ed25519 keys (RFC 7250). A dialler accepts the one key
that it expects, so a wrong address fails in the handshake.

Clients do need certificates, because stock libraries know nothing else. These use P-256, and carry the extensions that
OpenSSL's strict mode asks for. A node's TLS configuration was tried by hand, and accepted by redis-cli,
`openssl verify -x509_strict`, Python's `ssl` with `VERIFY_X509_STRICT`, Node and Java. Go was not tried.

rustls marks its `ring` provider as deprecated, for lack of post-quantum key exchange. We kept it, since we sign with the
same library, and listed the gap in the threat model.

## Users are not in the manifest

Peers must agree on the manifest, so a password in it could be changed only by restarting every node together, and that
halts every shard. Users are therefore a second signed list, where the highest serial wins. The price is that a host can
show a node an old list; the threat model says how far that gets it.

Passwords are generated and get a fast hash. A slow one protects only guessable passwords, and would be paid for 40,000
times over when clients reconnect.

## Placement is a ring

Messages are batched for each peer, so fewer peers mean fuller batches. With random placement, a node of 20 that holds 50
of 200 shards shares some with nearly all 19 others. On a ring of equal racks it shares with at most 8, and both replicas
and first replicas are balanced to within one; a test checks this from 5 to 1,000 nodes. The cost is that recovery draws
on those same few neighbours.

With unequal racks, spreading wins over balance: racks of 10, 10 and 1 put a replica of every shard on the lone node.
`pawl plan` warns of that.

One run of a development build on a shared 32-core machine planned 1,000 nodes and 200 shards in 0.8 s, flushes
included. The folders took 247 MB, since each has the whole manifest and all addresses.
