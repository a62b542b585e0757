# A sudden flood of seven times the load outlasted its cause

**Found by** the simulator. This page has its first fixes. [A limit on each node's load](one-limit.md) has replaced most of them, and mended what it calls open.

**How it showed.** In [the simulated crowd](../testing/sim/src/crowd), the load rose at once to seven or eight times the usual, for 3 s. Almost nothing was served from its second second, and at eight times reads were still refused 10 s after it had ended.

**The cause.** This is [the queue that outruns its advice](advice.md#a-queue-that-outran-its-advice), whose length grows with each queue that the news must pass. A trace showed it passing four, and then being lost.

- A node waited for an echo, which met its own queue and its peer's.
- A client holds a read back only if every way is shut, so a node's word of itself was no use. Its peers' words waited in their queues, and then in its own.
- A client took the advice of whichever reply came last, which was the oldest.

**The fix.** Each of those has a rule.

- A node whose load leaps probes several peers. If none has answered by the next beat, it sheds its surge until one does.
- It takes each peer to be as it is itself, until that one has answered a probe that left since. A hot shard's replicas do not.
- A client ignores advice that is older than what it has, by when it asked.

These are `pawl-sim crowd steady --load 8 --seconds 2`, with 1,000 clients. With three seeds, nothing failed from 2 s after the flood. With 5,000 clients, which are as quiet as the customer's, nothing failed from 3 s after it.

| | Reads served in its second second | Uncertain writes | Reads refused in the fifth second after it |
|---|---|---|---|
| Before | 2,369 | 4,422 | 12,530 |
| After | 26,152 | 0 | 0 |

**The cost.** A node that is held up just as its load leaps may shed for nothing. On noisy machines that start from idle, six seeds refused 0 to 17 of the first second's 14,000 reads, where three had refused none.
A stall of half a second refused 18 to 360 reads in four seeds, where it had refused 26 to 301. None of this has been run in a real crowd.

**The tests.** `nor_does_one_of_eight_times_the_load` in [crowd.rs](../testing/sim/tests/crowd.rs), `a_flooded_node_sheds_before_its_echoes_come_and_speaks_for_its_peers_until_theirs_do` beside the heartbeat,
and `a_slow_reply_does_not_bring_back_advice_that_a_quicker_one_has_replaced` in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).

## What is still open

The news must still pass one queue, and a client hears it only when it next asks. The simulated queues have no bound, and TCP sends again what has waited in them.
`nor_does_one_of_twenty_times` is expected to fail. These are single runs of `pawl-sim crowd steady`, with a longer `--tail`.

| Clients | Flood | The last failure after it |
|---|---|---|
| 1,000 | 20 times, for 1 s | In the sixth second |
| 5,000 | 12 times, for 2 s | In the sixth second |
| 40,000 | 8 times, for 2 s | 18% of the reads still failed in the fourteenth |

So only the quietest crowd breaks the promise of 10 s. It is not [the jam of resent stores](bug-burst-jams-links.md), since this network counts packets and not bytes.
Each of its clients asks once in 2.7 s, so its advice has lapsed, and it sends its next request unwarned. In the flood's first second the busiest node was given 28,000 packets for a link of 6,000, and it got more than it could send for six seconds more. Then the unwarned requests took 4,000 to 5,000 a second, which left little for the queue of about 9 s.

| Tried, and not kept | What happened |
|---|---|
| A client holds its peeks for a node that has owed one for 5 ms, and sends them together, as in Nagle's rule | With the other rules, 1,000 clients then bore 16 times the load. It bounds a queue by the number of connections, so 5,000 collapsed as before |
| A hedge is shed like a request | Alone it changed nothing, and with the other rules little |
| A cut that is made before the echo stands, like any other | It mended the flood as well, but noisy machines refused up to 9,000 reads |
| With 40,000 clients: no hedge until some node has answered a later request | The first second had a quarter fewer packets. 13% of the reads failed in the twelfth second after the flood, where 49% had |
| The same, and no hedge to replicas that shed | 23% |
| With 40,000 clients: advice lasts 5.4 s | The queues drained sooner, but 17% were still shed then |

## The quietest crowd, traced

The figures above are from before these rules. We printed each node's queue and each kind of packet for every second of `steady --load 8 --seconds 2 --clients 40000`. The longest queue reached 6.6 s, and drained by only 0.3 s a second.

| What kept the failures going | The rule now |
|---|---|
| Up to 39,000 soundings a second went to swamped nodes | A client sounds no swamped node |
| Hedges joined the same queues | None is sent unless a quorum is not swamped |
| Unwarned clients hedged after 0.2 s with no reply from anyone | That wait grows with the crowd, from 3,200 clients on, to 0.9 s |
| A client whose advice had lapsed chose blindly | It goes round the swamped nodes for 10 s, but refuses nothing |
| A node had forgotten what it could carry, and shed for 7 s after its queue had gone | What it forgot in a flood counts again |
| Links to a swamped node sent a packet every 15 ms | Every 50 ms |

In the eleventh and twelfth seconds after the flood, 17,892 requests had failed, and now 199 do. That is one seed, and the rules have not been run in a real crowd. The rest of the bug is open: a client's advice is seconds old, so the hot merchant's replicas still get reads while they drain. `nor_does_that_of_the_quietest_crowd` demands under 2%, and is expected to fail its demand for none.

The cost is in a large crowd, where a read whose first two replicas are both dead waits up to 0.9 s before it asks others.

Each of the rules has a test and a mutation, in [floods.toml](../testing/mutations/rules/floods.toml). With a longer tail, the last failure came in the twelfth second.

These gained too little to keep: advice that gives a queue's whole length, refusals on older advice, faster easing, and follow-ups that expire in the simulator as they do in a real node.

## In the real rig

These are single runs of `testing/crowd/run --small` on five busy cores, before those rules. A new crowd failed no read. When all 450 proxies restarted, 4 reads were refused besides those on the broken connections, and the backlog was gone in 8 s. So neither the refusals of a new crowd nor the deploys that did not recover showed, and their causes are still unknown.

At the usual load, release 0.4.1 sent 4.2 packets a request, and its busiest node 2,000 of its 3,000 a second. With [leases that need no clock](leases-without-clocks.md) it was 8.2, and every link was full. [That was their checks](bug-lease-checks-fill-links.md).
