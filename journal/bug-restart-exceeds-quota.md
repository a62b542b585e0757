# A node that is restarted with too low a quota exceeds it

**Found by** a reading of the code, when [the quota was mended](bug-quota-of-one-node.md). It is open.

**How it shows.** A node came back empty with `--max-memory 2`, recovered, and held 7.9 MiB. It raises `memory-quota`, but a quota that stands for the machine's memory would not have kept it alive.

**The cause.** The quota limits stores and catch-up. It does not limit the loading of the log, or a recovery.

**Why no fix is possible.** Not without losing a write, or halting a shard that heals today. Let node 4 of five come back with a quota below its data, and then let nodes 0, 1 and 2 come back empty.
That is within the bounds, and nodes 3 and 4 are the two witnesses. Node 3 may have missed any acknowledged write, since four make a quorum, and node 4 cannot know which its peers will miss.
So a node 4 that keeps to its quota has three choices:

- It serves without some records, or with only their tags. A write that node 3 missed is then lost.
- It does not serve. The shard then has one witness, and halts. On real nodes, the three could not recover with node 4 left off, and did with node 4 past its quota.
- It keeps the rest on its disk alone. The host may take that away, which leaves the first two choices.

A node that the machine kills for its memory is no worse than the second choice, and one that survives is better. So it copies everything, raises `memory-quota`, and then stops growing.

**The test.** [`restart_exceeds_quota`](../testing/bugs/restart_exceeds_quota.py) is expected to show it. In its control the quota has room.
`a_node_that_has_recovered_past_its_quota_is_a_witness_to_every_value`, in [overload.rs](../tools/cli/tests/processes/overload.rs), holds it to the healing.
