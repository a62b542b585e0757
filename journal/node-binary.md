# A program that is only the node

Whatever runs in an enclave is trusted with its keys, and has to be read by whoever attests it. The one program `pawl` also held the
load generator, the fault harness, the checker, the planner and the operator's commands. Leaving out those commands was not enough:
`cargo tree` showed that the node's own crate `trust` brought in the planner, the operator's signing key and certificate generation.

## What moved

The planner, the operator's and the observer's folders, key generation, signing, and changes to the list of users became the crate
`plan`. The reader of the folder `clients` went to the client library. `trust` can now verify a statement of the operator's, and cannot
sign one. It fell from 3,619 lines to 1,701.

| `cargo build --release` on x86-64 | Bytes | Stripped | Crates linked |
|---|---|---|---|
| `pawl` | 13,970,352 | 11,411,568 | 137 |
| `pawl-node` | 6,596,224 | 5,410,512 | 103 |

The counts are the distinct names in `cargo tree -e normal,no-proc-macro`, with Pawl's own crates. For the node's library that count was
106 before, so the gain there is small. Certificate generation left, but the allocator and the logger now count, where
they used to belong to `pawl` alone. `rayon` stays because the disk is loaded in parallel, and `clap` because the node has flags.
The client library gained more: it fell from 89 crates to 63.

## What stayed in the node's crates

`core` has the operator's procedure and the client library's logic, and `resp` has the client's parser: 1,893 lines with the messages that
the node does need. There were three choices.

- **Cargo features.** A plain `cargo build --release` builds both programs, and Cargo then compiles `core` once, with every feature that
  either wants. The feature would be on in the very program that people install, so it would promise something that it does not do.
- **Crates of their own.** This is the strongest. But the client's logic uses private parts of `core`, which would have to become public,
  and the protocol that the simulator checks and the mutations edit would be spread over three crates.
- **Leave them, and check the program.** The node never calls them, so the linker drops them. They hold no key and do no I/O.

We chose the last. `enclave/node/tests/boundary.rs` reads the program's symbols, and allows from those modules only the orders and calls
that the node must decode. It also compares the node's crates with a list. We saw both checks fail: one when `main` took the addresses of
`Procedure::step` and `parse_reply`, and the other when the node depended on the checker. The first would miss a function that is small
enough to be inlined wherever it is used.

We later took the second choice for `core`, when a fifth of that crate never ran in the enclave. Its cost was as foreseen: twelve types and functions
became public, with their methods, and the table's counters now exist in any build with assertions, since the test of a request's cost is in another crate.
The symbols are still checked for the client's parser. The rest of `core` was grouped in modules. They still refer to each other in circles, chiefly
through `Micros` and the messages, so they are not yet crates. The node was not divided into a part with I/O and one without, since that takes more than moving files.

Cargo merges the features of other people's crates in the same way. `cargo build --release -p pawl-node` avoids that, and gave a program
that is 14 KB smaller, so the deployment guide keeps the one command.

## Random numbers

The threat model asked the enclave for random numbers, but the trait had no method for them, and the node used `rand` and `ring`.
Now the trait supplies incarnations, round ids and segment salts, and the node no longer links `rand`.

rustls lets a provider name its source of random numbers, and that looks like the whole answer for TLS. Its source shows that it is not:
the provider's source fills the hello, while the key exchange calls `ring`, which takes only the operating system's. Reaching that secret
means another implementation of X25519 and of the NIST curves. We did not want to change the cryptography for hardware that we do not have, so
[the threat model](../docs/threat-model.md#what-a-real-enclave-must-provide) named the gap. [It has since been closed](bug-secrets-from-the-host.md), with `ring`.
