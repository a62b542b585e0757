# Whom a client trusts

## The problem

The threat model said that the host cannot pose as a node, because it has no certificate from the cluster's authority.
We had assumed that giving a library an authority makes it trust that one alone. Every test showed that a client accepts
a real node, and none that a stock client refuses a false one.

redis-py adds `ssl_ca_certs` to the system's authorities. The host owns the nodes' names, so it can get a public
certificate for them. With our documented settings, a client gave such a server its password and believed its answers.

`testing/clients/test_impostor.py` now plays that host. It puts a throwaway authority in the system's store, and relays
whatever it hears to a real node. Before any fix, it found this:

| Client | Result |
|---|---|
| redis-py, plain and cluster, and the audit's client | Accepted the impostor |
| ioredis, node-redis, the redis crate, `redis-cli`, `redis-benchmark` | Refused it |
| The two examples | Had no TLS, so a reader had nothing safe to copy |
| `pawl get`, `set`, `import`, `export` and `bench` | Refused it |
| The first four of those, given a manifest edited to say `insecure_clients` | Sent their requests in the clear, though no password |
| `pawl bench --password-file` without `--tls-ca` | Sent the password in the clear |

## Options for redis-py

- **Sign the addresses.** That keeps the impostor out of the slot map, but the host can redirect a true address too.
- **Point `SSL_CERT_FILE` and `SSL_CERT_DIR` at the cluster's authority.** That changes every TLS connection in the
  process, and a deployment that forgets the variables works as before and is unsafe.
- **A connection class with its own TLS context.** We chose this. It overrides a private method, which a later release
  may rename. So the class alone knows the cluster's authority, and `ssl_ca_certs` is not passed: if the method stops
  being called, the client cannot connect to the real nodes, and somebody notices.

## Pawl's own commands

They read the manifest without checking its signature, on the ground that it lies in the operator's folder. But every
host has a copy, the file is signed and holds no secret, and so it looks safe to fetch from anywhere. At first we had the
commands verify it. But they needed only one flag from it, so now `pawl plan` writes that to `clients/cluster.json`, beside the
authority's certificate, and clients do not read the manifest at all.
`pawl bench` refuses a password without an authority.

## Keeping the documents true

The test runs the `redis-cli` commands that it finds in the documents, and checks that each excerpt in the guide is part
of the program that it runs. A refusal counts only if the impostor saw a handshake fail. Controls show that each library,
left to the system's store, does give the impostor its password.

`redis.asyncio` builds its context in the same unsafe way, and has no tested settings yet. go-redis, Jedis and Lettuce
remain untested.
