# A hostile reading beside the protocol

The earlier holes, in [whom a client trusts](client-trust.md) and in [revoking a password](revocation.md), were beside the protocol. So
this reading covered `enclave/{trust,wire,resp,node,metrics}` and all of `tools/`, and held each claim of
[the threat model](../docs/threat-model.md) against the code. It began at `4f3b9e5`. Each finding has a test that failed there.

## Findings

| | What was wrong | The test showed | Now |
|---|---|---|---|
| 1 | The observer was sent each replica's digest | 62 of 129 acknowledged writes vanished in a `resume` | It is sent zeros |
| 2 | `user rotate --finish` succeeded with no rotation under way | "Revoked for good", of a user whose only password was unchanged | It is refused |
| 3 | A `resume` that had begun earlier undid a confirmed manifest | The replaced observer was let in to a serving cluster | The folder is read again before each step |
| 4 | The observer could open any number of links, and send a 4 MB frame on each | 64 links grew a node by 274 MiB | 32 links, and four short frames at a time |
| 5 | An old copy of the operator's folder gave one serial to two lists | "Revoked for good", and the password still worked | A folder that is behind a node is refused |
| 6 | `user rotate` saved the list before the password | After a failure between them, the advice to run `--finish` locked every client out | The password is saved first |
| 7 | The proxy's clients shared no budget for unread replies | 100 connections that sent 8 KB each held it at 459 MiB, and it allows 10,000 | 128 MiB for each thread |

The tests are in `tools/cli/tests/processes/`: `observer.rs` for 1, 3 and 4, `revocation.rs` for 2 and 5, and `proxy.rs` for 7. That of 6
is in `tools/plan/tests/plan/users.rs`.

**1. The digest.** A digest is the XOR of a keyed hash of each register, and has 128 bits. Among any 129 changes to it, some cancel, and
Gaussian elimination finds them without the key. The log steps over a damaged frame, so the host zeroes the frames of those writes, and the
disk still matches the digest of the planned stop. It needs no password, only the observer's folder and somebody's writes. We knew of this
attack, which is why reads compare a second digest that is never reported. But reports then went only to nodes and the operator, and when
the observer was added, it got the same reports. Recovery compares the same hashes, bucket by bucket, though we did not stage that.

A digest that is not linear would remove the cause. It could not be kept up to date one register at a time at the same cost, and would
change the peer format and the ledger. Nothing that the observer runs uses a digest, so we withhold it. **A digest must stay among the nodes
and the operator.** `pawl salvage` prints 32 of its bits, which leaves the other 96 to guess. The cause was [removed later](bug-digest-cancels.md).

**2. Finishing no rotation.** The command must be repeatable, since the first run may go unconfirmed, and so it accepted a user with one
password. The threat model said to "do step 3 at once" after a leak, which can be read as skipping step 1. Now
`operator/unconfirmed-rotations.json` names the users for whom a repeat makes sense. A different message with the same exit code would have
needed no record, but the documents tell scripts to go by the exit code.

**3. The earlier command.** This is the fault that [the revocation](revocation.md) had, for the manifest. `retire` was safe, since it holds
the ledgers' lock. `observer` and `require-format` do not, and confirm by the same code, so the one test stands for both.

**5. The old folder** is outside the model, which trusts it. But the runbook tells people to make backups, and the command claimed a proof
that it did not have. The check comes before anything is signed. Afterwards would be too late: each repeat raises the serial, until the
nodes take the old list with its removed users. It sees neither an old ledger, nor nodes that the host hides.

The threat model also claimed slightly too much of a revocation. A write need not have begun to store before it. It is enough that a quorum
had answered its first round, since the host can hold those replies back. That was found by reading, and only the sentence changed.

### A cut that went unnoticed

While these were being tested on an overloaded machine, `a_node_that_is_cut_off_refuses_leaves_the_map_and_comes_back` failed once: the node
never found that it was cut off. Its log was not kept, so the cause of that run is not proven. But a pause of 3.5 s just after the cut gave
the same result in 8 tries of 8. The node closed its own silent links by the clock, and the heartbeat, which counts in beats, took that for
resets by its peers. The heartbeat is no longer told of such a closing. The test is `a_node_that_stalls_just_after_a_cut_still_notices_it`.

## Examined, and found sound

These were read, and have no new tests.

- **What the host can edit.** Manifests of both formats, amendments and lists are verified before use, under purposes that differ from each
  other and from TLS. Saved copies can only raise a serial. Addresses, the certificate, flags and the clock can only deny service.
- **Order on a link.** A list and a manifest go ahead of every reply, also on a link that opened while they changed, and a full buffer drops
  neither. A link is closed once a manifest shuts out its key or its format. Formats are agreed inside TLS.
- **Revocation** during and after a move, for a read, a write, a listing, a peek, a follow-up and a welcome.
- **Rights.** Every key of a command or a direct call is checked against the prefixes, and against its shard. Listings are filtered when they
  are answered. A reader is not told that its write is in force. Only the operator and the observer get lost keys.
- **The library.** It has one authority, and no server issues a ticket. It goes by a node's own number, and counts only replies to this read
  under one membership. So a stale `clients/` folder, a retired node or another cluster's node costs only time.
- **The operator.** The ledger is saved before an order is sent, and a manifest before a node hears of it. Orders name an incarnation.
  Commands take turns at serials and ballots.
- **Secrets.** Keys and passwords are written with mode 0600, and exports too. No log line, metric, page or error quotes one, or a key or value.
- **Input.** The Redis parser, direct calls, frames and HTTP check each length before they allocate, and we found no way to a panic.
- **The proxy's listener** refuses an address beyond loopback, and takes over only a dead socket. Its metrics hold no key.
