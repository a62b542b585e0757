# The proofs of impossibility, checked

Independent testing took each listed wrong answer, and tried to find a fix. A proof *holds* if every fix would refuse ordinary use with no fault. A cost in speed, availability or format is no proof.
The trials were on paper unless a run is named. For the operator's commands and the keys we read the arguments, and not the code.

## Stock clients

| Wrong answer | Verdict | Expected to fail |
|---|---|---|
| A held `SET` | Holds | `held_set_replaces_later_one` |
| A resent `SET` | Holds | `test_a_resent_set_does_not_bring_back_the_retired_key` |
| The redis crate repeats a pipeline | [Mended](bug-proxy-mistakes-first-cluster-client.md) | |
| A sum of `DBSIZE` | No proof. A map with one primary mends it | `test_nor_does_one_whose_map_came_through_a_load_balancer` |
| ioredis's read overtakes `PAWL.SET` | No proof. The same map mends it | `test_ioredis_keeps_a_read_behind_a_versioned_write` |
| A new map splits a pipeline | No proof, but the fixes that we found keep a fault from healing | `test_redis_py_keeps_a_pipeline_in_order_while_a_node_returns_to_the_map` |
| A client with no sign of a library resends | No proof. A tab for all would mend it, at a cost in format | `paused_pipeline_reads_ahead` |
| redis-py resends at a restarted proxy | The same | `test_and_so_does_a_command_of_redis_pys_cluster_client_that_comes_alone` |
| `SCAN` gives a key once for each node | No wrong answer, since Redis allows repeats | |

### A map with one primary

The arguments for [`DBSIZE`](bug-cluster-client-sums-dbsize.md) and [ioredis](bug-bar-ends-at-the-wrong-place.md#what-no-server-can-mend) take for granted that the map has several primaries. Any node serves any key, so it need not.
We patched `primaries` in `enclave/resp/src/cluster.rs` to give every slot to the first live node that is no last resort, and made one run of each form on five nodes.

| `CLUSTER SLOTS` names | Sum over primaries, for one key and a map from another address | ioredis, 200 rotations | `test_failover.py` |
|---|---|---|---|
| That node alone | 1 | In order | 5 of 7 pass. redis-py, given one address, never finds another node |
| That node, and the other live ones as its replicas | Not run | In order | 6 of 7 pass. The seventh stops because the test cannot parse a map with replicas |

**The second form mends both.** It was not kept, because it sends every stock cluster client to one node, where the interface says that the map saves traffic. [Its load has since been measured](one-primary.md).
When that node goes or returns every slot moves, so more pipelines could split. A primary for each client address would spread the load, but behind a load balancer it would change with no fault.

A [second port](unknown-clients.md#what-a-node-counts-and-lists) would also mend the sum. Refusing a connection that began with `PING` would catch the redis crate, but also every plain pool that pings. Remembering users in place of addresses would refuse their plain clients everywhere.

### A held or resent `SET`

| Fix | Why it fails |
|---|---|
| Send a byte before each write, and wait for TCP to acknowledge it | A closed socket would answer with a reset. But a relay or the host acknowledges too, and so does a client that has timed out and kept its connection |
| Close idle connections | The client can give up, and write elsewhere, within any limit |
| Refuse a write from a connection that is older than the last write | Refuses two programs that share a register |
| Refuse a value that the register lately had | Refuses putting a flag back |
| Do so only after the first writer's connection has broken | The server may not have seen it break, and the copy may go to another node |

### A pipeline that a new map splits

| Fix | Why it fails |
|---|---|
| `MOVED` from the old owner | The write is sent again, after the read |
| The new owner asks the old one before it reads, or waits | The write may still be on the network, for any time |
| A final refusal from a node that is not the owner | Refuses plain clients. On a second port it would not, but such a refusal makes no client fetch the map, so it would be refused for good |
| A map that never changes | A dead node's slots are never served |
| Slots move only from a dead node | After a rolling restart one node has them all, and a node that was only paused still runs the write |

### Refused commands that are sent again

| Fix | Why it was not made |
|---|---|
| The tab for a client with no sign of a library | Release 0.4.1 gives it the space, and programs split the error there. One that goes by how the text begins would still resend |
| The tab for every redis-py at a proxy | The `watch_fences.py` of 0.4.1 would exit at its first refusal |
| Bar the key until the connection ends | A plain connection would never heal |
| Close the connection | Libraries then repeat commands that have run |

## Salvages, restores and folders

| Wrong answer | Verdict | Fixes tried |
|---|---|---|
| [A salvage of old disks of the last epoch](bug-mistaken-salvage-outranks.md#what-cannot-be-mended) | Holds. `salvage_of_old_disks` shows it | Marks that the operator records from time to time only shorten the window. Clients could remember versions, but may die in the same power cut. To demand every disk fails, since all can be old |
| It revives another folder's resets from before the last 32 KiB | [Mended](bug-erasure-taken-for-a-salvage.md) | |
| [An old folder with old disks](bug-old-ledger-with-old-disks.md), on a machine that saw no later one | Holds. `old_ledger_with_old_disks` shows it | A token that a resume spends is in the copy too. A limit on a stop's age refuses a long planned stop |
| The same, with a node off | [Mended](bug-old-ledger-with-old-disks.md) on a new machine | The machine that made the stop cannot ask without refusing an ordinary resume |
| The same, put in the later folder's place and run by a script | A choice | Demanding the flag there too has since been built, and broke the scripts that restore by the guide |
| [A restore by clocks that were set back](dates-of-restores.md#waiting-for-the-operator-when-two-histories-meet) | A failed attempt | Halting both histories when they meet lets one returning node halt a sound restore. Only keeping them apart lets paused nodes serve the lost one |
| [Two rebuilds across a partition](bug-two-operators-lose-a-user.md) | No proof | Merge the addresses, or report no success without a write quorum |

## Keys and access

| Hole | Verdict | Fixes tried |
|---|---|---|
| [Every disk of a stop by 0.2.0 is forged](bug-digest-cancels.md#what-is-still-open) | Holds | To refuse such stops refuses every upgrade from them. To ask shows nothing more |
| [A dead node's key is only in another folder](bug-stale-copy-hands-out-keys.md#what-is-left) | Holds, and it is a refusal | |
| [Peeks under a slowed clock](bug-revoked-password-peeks.md#without-a-clock) | No proof | A quorum for each batch of peeks costs only speed |
| [A second copy keeps a revoked write](bug-removed-users-write-lands.md#what-is-still-open) | A failed attempt | A new epoch in every shard was built, and halted shards |
| [A retired node's certificate](bug-retired-certificate-trusted.md) | Holds for a client with old files, but not for 0.2.0's certificates or Java | A new authority for clients shuts those out. So would excluding a retired host's own name, except for Java |
| [`WRONGPASS` for a new password](bug-good-password-called-revoked.md#what-is-still-open) | Mended for old lists. No proof for a pair that is cut off | To demand a write quorum of every shard was built, and kept a leaked password from being replaced. A node could hear a write quorum before each verdict |
| [Stamps under the first digest key](bug-digest-key-stays.md#the-stamps-and-the-seals) | Mended | |
| The audit log's last lines, and erased records on disks | No proof | Flush before the reply, and make a checkpoint before success |

`crash_loses_audit_lines` and `erase_leaves_records_on_disk` are expected to show the last row.
