# The checks of release 0.5.0

These ran on `d3928c8a`, on a busy machine. Only the recorded check was repeated after the later fixes.

| Check | Result |
|---|---|
| Independent testing, with 1.56 million recorded requests in 12 storms | No stale read and no lost write. Four keys were undecided |
| The audit | 192 of 227 trials passed, and none had a wrong answer. Most failures were writes that ran out of time, and we do not know whether the load alone caused them. Seven lacked [a spare node](bug-audit-lacks-a-fourth-relay.md) |
| The fuzz targets, for 120 s each | 16 of 18 passed. `client` had an outdated assertion, and now passes. `peer` failed since a map out of order was decoded, which is now refused |
| The mutations | Seven of 629 were not caught, and now are |
| The trusting build and the packages | Passed |

Some random chains of `salvage --redo` disagreed with their model and were not traced. In one, a lost delete stayed undone.

## After the later fixes

| Check | Code | Result |
|---|---|---|
| Independent testing, with 1.45 million recorded requests in eight storms, and 920,000 from stock clients in six | `49faf86a` | No wrong answer within the promises |
| The same, with 391,000 in four storms | The release's nodes, with [a patch](patches/hear-slow-members.patch) that it lacks | All linearizable. The storms between distant nodes had [failed requests](leads.md#from-the-last-testing-of-050) |
| `.ci/run`, while another program took each core for 15% of the time | `2ec464d8` | Passed |

## Why CI had failed

On a machine whose hypervisor took about 5 of its 32 cores, five scripts failed. [The rig's relays](bug-distant-writes-fail-on-busy-cores.md) added delay, and a timer voided confirm rounds. A new segment took two flushes in a row.
The schedule also gave three cores to scripts that took four or five. It now gives every job more, and runs the four tightest scripts alone. No script's limit was changed for that.

At `d6652cd6`, `grow-and-shrink --proxies=2` failed with one `UNCERTAIN` write in 90,604 operations. [Its likely cause](chance-failures.md#write-loops) was found later. It had been given four cores and took nearly five, beside the upgrade and the audit, so it now runs alone.
