# A key stayed barred on a busy connection, and was freed too soon on a slow one

**Found by** independent testing.

**How it showed.** 500 callers shared one ioredis connection, and one write failed. Its key was still refused 15 s after the fault. And over 10 Mbit/s, a cluster pipeline's last read ran ahead of its first write, and returned the retired version.

**The cause.** A [bar](bug-pipeline-runs-ahead.md) ended when the input was empty. A busy connection's never is, and a slow one's is between any two packets.

**The fix.** A bar ends at a place in the input: the end of what had arrived when the refusal left, including what was still in the socket. The suspicion of writes after a stall ends in the same way. The place is not fixed while the client is seen to be in midstream: its input stops inside a command or a TLS record, or 32 KB wait in the socket.

No such rule can be exact. A pipeline that pauses between two commands is, byte for byte, a client that has read the error. And one that never ends looks like a saturated shared connection, so the place is fixed after 2.8 s in any case.

**The cost.** A connection that is always in midstream has the key barred for 2.8 s, and gets its replies only every 50 ms meanwhile. With TLS the socket's bytes overstate the commands in it, so a busy connection's bar can reach a little too far. A connection with a bar makes one more system call for each turn.

**The test.** `a_bar_ends_with_what_had_arrived_although_the_input_is_never_empty` and the two after it in [ordering.rs](../enclave/resp/tests/session/ordering.rs).

## What no server can mend

No command carries anything from an earlier reply. So whatever a connection sends after a refusal may be the rest of one pipeline, or the work of a program that has read the refusal and given up.
In the first case nothing on that key may run, and in the second something must in the end. An exact rule must therefore close the connection, or give a refusal that is not sent again. We read what redis-py 8.2 and ioredis 6.2 do with each.

| The server's answer | redis-py's cluster pipeline | ioredis's cluster client |
|---|---|---|
| `TRYAGAIN` | Sends each such command again, in order, after the rest | Sends it to a random node 100 ms later, while its callers go on |
| `CLUSTERDOWN` | Reports it, or sends the whole pipeline again | The same as for `TRYAGAIN` |
| A close with replies owed | Sends all of that connection's commands again, even those that were answered | Sends each unanswered command to a random node |
| Any other error | Reports it | Reports it |

So a close is worse than the bug. It repeats plain `SET`s that have taken effect, it scatters ioredis's commands, and in an overload every refusal would cost a handshake.

The other way is exact, and [we took it where we could](bug-resent-refusal-is-overtaken.md). To take it for every client, no refusal could begin with `TRYAGAIN` and a space. Libraries that parse the first word would lose it, in plain mode
too, since a cluster client's connection looks like any other. So the bars stay, and these cases are left:

- A library that we do not know sends refused commands again, and its pipeline pauses. [`paused_pipeline_reads_ahead`](../testing/bugs/paused_pipeline_reads_ahead.py) is expected to show it. In its control the pipeline is sent in one piece.
- redis-py paused when only its first command had arrived. That [has been mended since](bug-lone-refusal-sent-again.md).
- An unknown library's pipeline runs for over 2.8 s. `a_bar_reaches_the_end_of_any_pipeline_of_an_unknown_library` in [ordering.rs](../enclave/resp/tests/session/ordering.rs) is expected to fail.
- A slot map that changes [sends two commands of one pipeline to two nodes](bug-new-map-splits-a-pipeline.md#what-no-server-can-mend).
- ioredis sends `PAWL.SET` to a random node, and a read to the key's own. The read may arrive first, and is then the same as one that was sent first. That [has been mended since](bug-ioredis-read-overtakes.md).
