# Spares

## The problem

Nothing could replace a dead node once its shards took no writes. A move needs a write quorum, and with two of nine nodes dead in different racks, 134 of 200 shards had none. `pawl retire` refused.
The way out was to install the dead node's own keys on another machine. That needed a person, a copy of those keys, and often new files for the clients. [The protocol](../docs/protocol/replacement.md#replacing-a-node) has the rules that came instead.

## Who gets which number

| Option | For | Against |
|---|---|---|
| The spare keeps its number, and memberships name it in the node's place | One number for each machine | A membership is complete only on a write quorum. To change one with a read quorum needs a new argument for every stage of a move, and the same again for the voters |
| **The spare takes the node's number** | To the protocol it is one more restart with an empty disk. No membership or list of voters changes | A node's number and its folder's then differ |

Only the second was built. Two entries of the manifest are swapped, and the old machine's is retired, so all that shuts out a retired node applies.

A first sketch copied the spare's key and address into the node's entry. Every `addresses.toml` would have had to follow, and to go back if a rival manifest or a restore undid the replacement.
A certificate names its node so that `ca.pem` can exclude it, so the spare would have needed a new one too. Those files now go by the number of the folder, and a replacement changes none of them.

The spare starts afresh, in about 50 ms, since a node's number is in every replica, link and crash vector.
That leaves a moment in which a peer has the new manifest and the spare has not. Its key would then pass for the node's, and the votes of a process that no voter had admitted under that number would count. So each hello names both ends' numbers.

## Rivals

Two processes of one number are no new danger, whatever their keys. What remained was a manifest that outranks a replacement and lacks it, and so would let the old machine back in.

| Option | Why it lost |
|---|---|
| Confirm it on a write quorum, as `retire` does | There is none when it is needed |
| A node refuses a manifest that undoes a replacement | Nodes would stay on two manifests, and each link assumes that its peer takes the higher |
| Count the replacements in the process's number | It is in every vote of every read, and signed manifests of earlier releases fix its bytes |
| **Voters remember each spare that has announced itself** | Chosen. It adds only to the messages of an admission |

Voters go by announcements, and not by the manifests that they have seen. Otherwise a replacement that never took effect would shut out a healthy node at its next restart.
The memory is lost in a new generation and in a change of the cells. The old machine could then return only if the manifest in force still lacks its replacement, and it would be one more process.

## Running it twice

The command keeps no record. `--node` names a machine, and if that has been replaced and the node answers, there is nothing left to do. A record of unfinished replacements was the first idea, but another copy of the folder would not have had it.

## Times

These are single runs of nine nodes with 200 empty shards, in a dev build on four shared cores. Two nodes in different racks are lost, and the time is from the command's start until the spare serves.

| The two nodes are | Time |
|---|---|
| Killed | Under 1.5 s |
| Frozen, at first | 6.3 s |
| Frozen, once `--yes` no longer surveyed the silent nodes a second time | 3.4 s, of which 3 s is the first survey's wait for them |

With frozen nodes, `pawl status` then showed cut links to the spare, since peers were still dialling the old machine. A dial now ends when its node gets another address.

## Other choices

`pawl certificate --host` stays. It is no longer a procedure for a lost machine, but a restore onto other hosts needs it, and so does a host that is renamed.

Nobody dials a machine that comes back after its replacement. It gives no answer, but stock clients could keep it as their seed. So it asks a peer that refuses it for the manifest, and exits.
