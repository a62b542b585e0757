# Testing moves and upgrades

The simulator and the scripted runs test the rules of a move. The scenarios here test the real nodes, commands and clients.
[Fault tests](fault-runs.md#moves) says what each does, and has the results. They found no wrong answer. They did find that
[manifests stalled reads](adopting-manifests.md#at-full-size-every-step-stalled-the-cluster).

## A frozen node is not ignorant

`move-replayed` needs retired nodes that still have their memory and have not heard of their retirement. At first it froze them with `SIGSTOP`, and
passed. On two cores it then failed, because a node had exited that it wanted to talk to. Its peers had been writing manifests into its
sockets all along. It read them as it woke, and passed them on to the nodes that had been rolled back. So the run that passed may have tested little too.

Those nodes are now cut off by proxies, and the scenario fails if the retired nodes learn the truth too soon. Its last step then asked 0 questions
and passed, since they had all exited by then. It now starts them again, and every such check demands at least one question. A build that trusts its
disk fails the scenario in each of its four phases.

## Replaying orders

A host cannot get a replay through TLS, so an honest imitation would test only TLS. We could have signed orders that look like the old ones, as one
test of `reset` does, but those show only what we thought the command sends. The harness instead stands between the operator and each node with the
keys of both, and records the real frames.

## A second peer format

No release yet has two formats. Building an older commit would not do: none speaks a format in common with this one. Raising only the number would
test the handshake and nothing after it. So `testing/upgrade/run` patches a copy into a stand-in for the next release, whose frames end with a checksum
if the link has agreed on that. The patch names no message, so it outlives changes to them. To show that the difference is real, the script runs once more
with the newer build ignoring what was agreed, and that must fail.

It showed one thing that the next real format must deal with. A node encodes two kinds of frame before it knows the link's format: the manifest and its
amendments, and whatever is queued while it dials. The stand-in sends those in the older form, which works because its frames say which form they have.
A release that changes a message must do the same, or put off the encoding.

## Peak throughput rose for the library, and not for stock clients

These are all the runs of `testing/benchmarks/growth.py` so far, each a single one of 10 s at each size, with one core for a node and no notaries. They are thousands of
requests a second on `bd4dcc7`, from the first size to the largest and back to 6 nodes.

| Nodes | Registers and keys | In flight | Stock clients | The library |
|---|---|---|---|---|
| 5, 10, 6, on cores that others may have used | 450,000, the customer's | About 8,000 | 374, 324, 294 | 603, 465, 506 |
| 5, 8, 6 | 90,000, the customer's | About 8,000 | 329, 355, 424 | 587, 976, 795 |
| 5, 8, 6 | 90,000, evenly chosen | About 8,000 | 561, 557, 638 | 671, 865, 750 |
| 5, 8, 6 | 90,000, the customer's | 1,600 for each node | 363, 367, 315 | 568, 1,058, 686 |

In the first row 1,711 of the library's requests failed on 10 nodes, and we did not find out why. For stock clients we first blamed the hottest merchant, and then too few
requests in flight, and the last two rows rule out both as the only cause. Every node was nearly full, so a request costs more CPU in the larger cluster. A guess that we have not tested is that
each node then has more peers, and fewer messages share a packet.

## Noticed on the way

A node divides its host's cores by the number of nodes on that host, and counted the retired ones. So a node that was replaced on its own machine
took half of the cores from then on.
