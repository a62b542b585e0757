# Independent testing of watches, salvages and large recoveries

Real processes were tested at `438807c6`, and again at `531b8f1d`, after requests were made cheaper and pages were moved outside the shard's lock.
Each had a network namespace of its own, and clients recorded what they sent and got. All shared three cores, so no time here is a benchmark.

A power cut was a kill, after which each disk kept only what its ext4 file system had written to a loop device. `strace` delayed flushes to widen the windows.

## Found: a watcher could wait 3 s for its error

A client watched a busy key and a quiet one through a proxy, which was then cut off from the quiet key's shard. That key was written on the other side.
A watch fails when a shard has gone unconfirmed for 1.8 s. But a command that began after that moment was given another 1.8 s, and the busy key kept the client between two commands most of the time.

| The client's pause between commands | From the write to the error, before | After |
|---|---|---|
| None | 1.1 to 1.2 s | 1.0 to 1.6 s |
| 5 ms | 1.1 to 3.0 s | 1.0 to 1.6 s |
| 20 to 200 ms | 2.9 to 3.1 s | 1.1 to 1.7 s |

That is four cuts before and six after. A node did not show it, since it failed the watch by itself once its peers were silent. The simulator's judge starts its 2 s again with each command, and the audit has no key that is always busy.

| Option | Verdict |
|---|---|
| Answer only while the shards have half a second left | Fails a client that pauses for longer, and holds back answers while polls are slow |
| Fail such a command at once | A client with no pause would spin through an outage |
| Give it 0.1 s | Built |

## What held

| Promise | What was tried | Control |
|---|---|---|
| A watcher gets the last value in 2 s or an error, and never an older one | About 20 watchers at nodes, at two proxies, in `pawl watch` and moving between servers. Versions, deletes, hashes, and values that return. Two runs of 16 faults, on five clone-safe and nine leased nodes: pauses, cuts, loss, rollbacks, a clone, a move, a reset, a stop, a salvage and restarts of proxies | The bug above |
| A feed that overflows misses nothing | 20,000 watched keys of 200 bytes, all changed at once, also while the server was paused and 40,000 others were written | None |
| A watch obeys prefixes, and ends with its password | Ten revocations, with watchers at each node, a proxy and `pawl watch` | None |
| No write of a revoked password lands late | The same ten, with stores held up, lost, or held by a replaced copy | None |
| A salvage keeps the winner that an earlier one chose | Two `SET NX` each reached one disk. A salvage chose one, and power failed at its first read. The next salvage had the other's disk. Four times | `5c7db111` gave both values |
| Within the bound, a power cut loses nothing | 40 rounds with shards of about 2 to 8 MB: cuts during recoveries, imports and salvages, just after reopenings, and as soon as `status`, `--can-stop` or `stop` allowed. In many, three of five disks were then emptied | Not waiting for a disk that was behind lost nearly everything |
| One readmission is enough | Six, each with a voter away, and lives whose clocks were from 30 years behind to 200 ahead | None |
| A restore outranks the lost history | Five restores on five to eight nodes, with each command's clock up to 28 minutes out. The lost history had moves, a new user and a reset, and its nodes returned | None |
| A proxy reads while replicas are cut off from their peers | 14 cuts of a node, two or a zone, with one proxy also cut from other nodes. No request failed | None |
| A register that two survivors can read stays readable when a third recovers | Four kills of three nodes under writes | `5c7db111` passed too, so this says nothing of the change to reads |
| Histories are linearizable | Nine runs of random faults, with 709,646 requests. Three had three write loops | None |

## What is left

- When thousands of one thread's watched registers change at once, reading them can take over 1.8 s. Its watchers then get `TRYAGAIN` from a healthy cluster, and afterwards every value.
- The library was tried only inside the proxy and `pawl watch`. Clones were not tried with frozen clocks, nor restores with wrong clocks at the nodes.
