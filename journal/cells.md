# Cells

**The problem.** [Leases without clocks](leases-without-clocks.md) held every answer until a majority of up to 21 voters had been asked. One thread made all of a node's checks, 0.1 ms apart for each node of the cluster. So reads were slow, and slower with each node: at d3928c8a, read p99 at a light load was 12 to 15 ms on 100 nodes, and under 1 ms with `--clone-safe`. Eleven silent voters stopped all 100. There were also three defences with three mechanisms.

[The protocol](../docs/protocol.md#cells) has the rules that replaced them. This page is about the process and its admission. [The operator's steps](cells-and-the-operator.md) have their own.

## What the lease did besides

Checks now travel with each round, so safety needs no lease. But it had other jobs.

| Job | Options | Choice |
|---|---|---|
| To tell a node that it should refuse | Check every cell on a timer, or judge by the heartbeat and the peers' statuses | The second sends nothing. A cell is given up 0.4 s after its voters are lost or say that they are unadmitted. That wait covers the moment after the operator has admitted a whole cell |
| To make a second copy wait | Keep renewals for this alone, or count status polls | A process now polls its cell's voters at each tick. Most were its neighbours already |
| To end a replaced process that is idle | Renewals, or an answer to its polls | A peer that is polled by a process with a successor sends that successor's number |
| To have peers hear of a new process, by the 2.25 s wait | Keep each peer's number on its link and compare, or send the number ahead of the first message and merge it | The second needs no state for a link. "Has no successor" stays one lookup |
| To keep a replaced process from storing | The lapse | A drain carries the vector of the processes that it drains |

Admission runs on the status loop, which never waits for the disk. It sends whole vectors, since it happens once in a process's life. That deleted the versioned gossip.

## What we found on the way

- **A hidden copy could outlast a revocation.** If a process may coordinate before it is admitted, the host can let one with a higher number query, hold its stores, and release them after the drain. It has no successor, so nobody refuses it. An unadmitted process now passes no check.
- **A replaced process made a write spin.** It no longer lapses, so it acknowledged each store, and each of its confirmations was dropped. The write began again with it every time. Two scripted runs never ended. Its stores' replies are now dropped too.
- **A rolling restart refused requests.** Peers at first refused every request of a process that they did not know as the latest. A node that had just started held that against them, and failed its first clients even after it was admitted. Only stores are refused now.
- **With no defence, numbers cannot be compared.** No voter tells a process which numbers are taken. A node whose clock had gone back would take its dead predecessor for a successor, and restart for ever. So that setting keeps no vector.
- **A generation now comes only with its manifest.** The lease's links carried no manifests, so a vector could bring a generation that a restore had undone. That needed a field in the hello, a refusal in the handshake, and a remembered generation. All three are gone.
- **A process does not always end when a defence is turned on.** A node that cannot save the manifest would start with the old one, admit itself, and end again. It ends only if a member serves or is fenced.
- **A retired process must not start afresh.** It did when one manifest both retired it and ended its generation, and no peer would then talk to it.

Nothing here was timed by itself. A restarted process is admitted in two round trips, where it also waited 2.25 s.
