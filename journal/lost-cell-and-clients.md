# A lost cell and the clients

**The problem.** Independent testing cut six of one cell's eleven voters off from the other 16 nodes, while clients still reached them. Of 34 fresh `pawl get`s of the other cell's keys, 13 failed.

**The cause.** The six could still serve some shards, so they did not call themselves away. They called everyone else away. A client that met one of them first believed it, put off its dials to the other cell for 10 s, and sent each read to nodes that could not serve it.

## What was built

A node that calls most of a cell away has *lost* that cell. The client works that out from the advice, so the protocol is as it was.

- What that node says of the cell's nodes is ignored. It offers no better way to that cell, so its word could only do harm.
- It is asked last for the cell's shards, and a write that waits at it may go to another.
- A refusal is final once every node that the client has is away or has lost the cell, and no dial is still to be tried.
- A coordinator whose links to the voters have failed refuses after 0.4 s, and then after 25 ms, as it does for a shard's members.

None of this applies to a cluster of one cell. There a request that waits holds up nobody who could be served, and may ride out a restart.
The tests are in [cells.rs](../tools/client-core/tests/direct/cells.rs). They play every first node against every shard of the other cell.

We also ran 22 real nodes in three racks, once with each build, and cut off six that held a write quorum of one shard. Of 34 fresh `pawl get`s of the other cell, 11 had failed, and now none did. A proxy that was already running failed none with either build.
With the six killed, that proxy's reads of their cell had each taken 1.8 s to be refused. Now the first four took up to 1.2 s, and the rest 10 ms.

## What we did not choose

- **Believing a node only about its own cell.** A client of a large crowd has one connection to each cell, so it learns of that node's death only from the others.
- **Dialling the accused after a refusal.** The nodes refuse only after 1.5 s, and until then each read would need a hedge.
- **Refusing at once after a cell has failed for some time.** A quiet client cannot tell that from one shard that is recovering.

## What is left

Voters that fall silent look like a stall, so requests wait until the heartbeat gives them up.
A client with three connections can have all three on the wrong side of a cut that also splits the other cell. The test met that, and leaves it out for such clients. To mend it, a client would have to try the nodes of a lost cell one by one, and so would its whole crowd.
