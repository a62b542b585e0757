# One key held up a connection that many callers share

**The problem.** ioredis, fred and Envoy put all their callers on one connection. With flushes of 10 ms, 600 reads a second of one key and 300 writes of others, independent testing found a median of 6 to 7 s at a proxy. A pipeline of 100 pairs of `SET` and `GET` took over a second, at a node too.

**The cause.** A command stayed in the input, with all behind it, until the earlier one on its key had been *answered*. That answer waits for every write before it. So each read of the popular key drained the pipeline, and each write took a flush of its own.

| Option | Verdict |
|---|---|
| Share reads at the proxy, as nodes did | Not built. It helps only reads that come in one packet, and no pair of `SET` and `GET` |
| Begin a command once the earlier one has its outcome, but leave it in the input until then | Not built. A slow key would still stop all the others |
| Let reads of one key overlap | The second could return an older value than the first |
| A command waits inside the pipeline, for the outcomes on its own keys | Chosen: [`turns.rs`](../enclave/resp/src/pipeline/turns.rs) |

Sharing now follows from that. When a read ends, the next on its key takes its outcome if it had come before that read began. So the proxy shares too, and the lists of leaders and followers are gone.

A command is judged when it comes. Its login, a hang-up, a stall and a failure on its key can change while it waits, so those are checked again at its turn. A failure is handed down the key's own line, since [a bar](bug-pipeline-runs-ahead.md) may end first.

A bare `PING` now only keeps its place among the replies. node-redis sends one each second, and behind a sick shard it stopped the input for long enough to have healthy writes refused.

**The bounds.** A connection still has room for 256 operations, and a value that waits for its reply counts by its size. A waiting read takes none of that room, or a sick shard's popular key would fill it. Past 1,024 commands at a node or 4,096 at a proxy, the input waits as before.

**What went wrong first.** A deep pipeline of one key was taken in whole, so an overload that was noticed later had nothing left to shed, and the test of shedding failed in one run of two. A waiting command can now be shed at its turn, and in a crowd only 16 reads share an outcome, as before.

Independent testing then found two more. A value that was discarded for want of memory got `TRYAGAIN` after the next write of its key had run, so a second try read that write. Such a read now gets an error that nobody sends again. To keep those values would let any client escape the budget. And the names of an `HMGET` were not counted while it waited for its reply, so a proxy grew by 65 MB for each connection. All that an ended command holds now takes room.

**On a quiet machine.** Commits `9b1ae835` and `60fe31b2` took turns, four runs of 5 s each, on nine default nodes of two cores with TLS, and a proxy of four. The load had the customer's mix and skew, for 50,000 merchants.
No request failed, and no answer was wrong. The later commit also has every other change between the two, and lacks the two fixes above. An earlier set of runs is left out, since the machine waited 11 to 299 s for its cores in each, and both builds varied by a factor of three or more.

| | Before | After |
|---|---|---|
| 63,000 a second on 2,000 connections to the nodes: read p99, ms | 3.3-5.7 | 3.8-4.9 |
| 200 pipelines of 16 to the nodes: thousands a second | 187-225 | 210-267 |
| 20,000 a second on 200 connections to the proxy: read p99, ms | 3.8-7.0 | 4.8-10.4 |
| The same on six shared connections | 8.3-12.2 | 5.8-7.3 |
| 50 pipelines of 16 to the proxy: thousands a second | 79-100 | 96-119 |

Only the shared connections' ranges do not overlap. The third row was worse in three turns of four, which may be a cost.

**What is left.** RESP answers in order, so a slow command still delays the replies behind it.

**The tests** are in [`turns.rs`](../enclave/resp/tests/session/turns.rs), at a node and at a proxy.

## A proxy's `DEL` of several keys took up to 3 s

A proxy does not know its user's prefixes, so it reads the keys first, for up to a second. The deletes then had a whole deadline. The proxy now calls them off one deadline after the reads began, and answers `UNCERTAIN`. The reads and the deletes are one turn on those keys, so the command no longer waits for the pipeline to empty.

To allow the reads only the 0.2 s that a deadline leaves would refuse a distant proxy's deletes with no fault. To tell the proxy its prefixes would remove the reads, but takes a change of the library's protocol, and was not tried.

The tests are [`proxy_del_outlasts_two_seconds`](../testing/bugs/mended/proxy_del_outlasts_two_seconds.py), and one in [`ordering.rs`](../enclave/resp/tests/session/ordering.rs).
