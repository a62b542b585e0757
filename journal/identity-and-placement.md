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
`pawl plan` says so.

One run of a development build on a shared 32-core machine planned 1,000 nodes and 200 shards in 0.8 s, flushes
included. The folders took 247 MB, since each has the whole manifest and all addresses.

## Notaries follow the replicas on the ring

A shard's notaries are the nearest nodes after its replicas, preferring in this order: a rack with none of its other notaries,
a node that is a notary only, and a rack with none of its replicas. With equal racks that is the next three nodes. A node then
shares shards with at most 14 others, and notaries are balanced to within one.

With racks that differ even by one node, the ring has a seam, and the nearest choice piles up there. So a second pass hands
shards from busy notaries to less busy ones that are no worse. How far it may look trades even load against peers. Each
cell gives the fewest and most shards for which one node is a notary, and then the most peers of any node.

| Second pass looks | Zones of 7, 7, 6; 200 shards | Zones of 34, 33, 33; 2,000 shards | Zones of 340, 330, 330; 16,384 shards |
|---|---|---|---|
| No second pass | 20 to 50; 16 | 40 to 80; 15 | 32 to 66; 15 |
| Anywhere | 28 to 34; 19 | 58 to 61; 41 | 48 to 50; 110 |
| Anywhere, but only to close a gap of over an eighth | 26 to 36; 19 | 52 to 69; 23 | 43 to 57; 69 |
| 7 nodes past the replicas (chosen) | 27 to 34; 19 | 54 to 64; 21 | 44 to 53; 21 |

We first let it look anywhere, expecting that a few moves would add few peers. The last column shows otherwise. A bound
on the distance is a bound on the peers, whatever the size of the cluster. Replicas have no second pass, so they are less even:
zones of 8, 7 and 6 hold 38 to 58 each.

## Replicas leave room for notaries

In a small cluster, the widest spread of replicas can use up the small racks. With racks of 4, 2 and 2, replicas as 2+2+1
leave notaries in only two racks, and losing one of those stops writes. As 3+1+1, each rack keeps a node for a notary, and
any rack can go. So `plan` tries spreads from the widest down, and takes the first for which the membership itself says that
a write quorum is left without any one rack. If there is none it takes the widest. A test compares this with a search of all
placements, for every way to divide 8 to 11 nodes among racks.

What `plan` prints comes from the same source. It removes each node, each rack and each pair of them from every shard, and
asks the membership about the rest, so the text cannot drift from the quorum rules.

## The manifest has a second format

Each shard now lists its replicas, notaries and rule, and its racks come from the list of nodes. A rack's number is that of its
first node. Numbering the names in sorted order would let a new node in a new rack change every membership.

A manifest of the first format is verified as it was signed, and converted in memory. Signing it again would have needed
the operator's key and a new copy in every node's folder. Only the manifest's format number rose, and the two formats are
signed for different purposes, so a signature on one is void on the other.
