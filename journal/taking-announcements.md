# A link counts only once what it announced has been taken

Three wrong answers had one cause: [an amendment that did not fit](bug-ended-generation-joins-later-epoch.md), [a manifest that could not be used](bug-skipped-manifest.md) and [a list that could not be verified](bug-old-keys-skip-revocation.md). Each was dropped as if it had been old, and the link went on. The sender counted it as delivered, and never sent it again.

The decision is now `Adopter::consider`, in the core, where the simulator drives it. It ends in success only if the node has that manifest or a later one. The links call it as they decode a frame, so a failure closes the link before the next frame exists. Before, frames were decoded in batches and handled later, and those behind a lost history's list had to be blanked out in the inbox. [The protocol](../docs/protocol/adoption.md) has the cases.

## An amendment that does not fit

| Option | Outcome |
|---|---|
| Ask for the whole manifest on the same link | The frames in between must be held, without bound, or dropped. Marks and lists of users are never sent again, so they cannot be dropped. Not built |
| Fetch it by an introduction | That calls an address, which may lead to another copy of the node. Not built |
| A flag in the next hello | It needs state at both ends, and a rule to clear it. Not built |
| Close the link, and make each link's first manifest whole | Chosen. It needs no new frame. It also removes the race that the script used, since a hello that has gone out of date gets no amendment |

The cost is one whole manifest in place of amendments, on each link that opens while one end is behind. We did not measure that.

## The operator's link

To close it at once would be simplest. But a folder that has merged a colleague's list under the old key, late in a rotation, sends that list on every link. It could then never take its turn at the nodes, which it needs to sign the list again. So its questions are answered, and its first order closes the link.

## The leads

| Lead | Outcome |
|---|---|
| A node passes over a genuine manifest in a race with its renumbering | The first manifest has ended the process. Any later one now closes its link |
| A manifest in an introduction skips the check of its sender's list | The node keeps its own list, and serves only after a witness or an order. A witness's hello must have a list that agrees. The operator's list was not held to that: a refusal was discarded, and its orders were obeyed. Now they are not |
| A node with old keys misses a retirement or a replacement | It has lost its links at the switch of keys, which comes first |
| A keeper's `replace` beside a colleague's `certificate --host` leaves a node behind | That is an amendment that does not fit, so the next link brings the whole |

These were settled by reading and by the tests of each case, and have no scripts of their own.

## A manifest that no link announced

A node whose call is refused fetches that peer's manifest, and takes it only if it changes its number or has no place for it. We tried taking any of its own history. A retired node on an old manifest then exited at once, and `pawl chaos move-replayed` could no longer ask one for a value, so it failed. That was undone: no frame relies on the fetched manifest, and the peers that have it refuse the node.

## In the simulator

Seeds from 16,000 to 17,999, and so on every 26,000, give nodes old keys, rival manifests and short files. They also stop only some shards and then restart or clone every node, so that the operator's own rule begins a generation while epochs are open.

The same seeds revoke passwords. The operator's own rule says when one is confirmed, and no read quorum may then lack it, nor any later request succeed without it. A list is only a version there, so its signatures, the logins and the drains are still tested only on real nodes.
200 of those seeds did not catch [the revocation that hidden processes miss](bug-new-generation-hides-revoked-password.md) when its rule was taken out, so a scripted run covers that.
