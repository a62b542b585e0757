# A node dropped prompt clients to make room for others' waiting values

**Found by** independent testing.

**How it showed.** Writes took 0.7 s, and 200 clients each pipelined a `SET` and 240 `GET`s of 4 KB. Ten others sent a `SET` and a long `MGET`, and read at once. Between 4 and 9 of those ten were dropped.

**The cause.** Over its budget, a node turns to the client that has lagged longest, and it judged that client by how it stood after its last turn.
The rest of a long request might be waiting in the socket by then, the socket might have room for the replies, or the node might itself be holding them back.

**The fix.** The node looks again before it drops anybody. It tries to send, and keeps a client whose socket takes everything, or has reported room and takes some.
One whose request is waiting to be read, or whose replies are held back, goes last until its next turn. A client could keep up either state by trickling, so that excuse ends after half a second, once the client has been read.
One whose socket filled less than half a second ago is dropped only when no waiting value is left to discard.

**What we tried first.** Every waiting value was discarded before anybody was dropped. Clients that never read could then stay just under the budget, and each prompt client that tipped it over lost its own values.
Any fixed order of kinds can be abused in that way, so the order is still that of age.
Letting a full socket go last of all had younger clients dropped in its place, in the middle of their requests.

**The cost.** A call or two to the kernel for each client that is about to be dropped. For half a second, clients that never read can cost others their waiting values, which get `TRYAGAIN`.

**The tests.** `one_that_is_passed_over_goes_last_and_only_until_its_next_turn` in [slow_clients.rs](../enclave/resp/src/slow_clients.rs),
`a_client_whose_socket_has_just_filled_is_not_dropped_for_others_waiting_values` in [exhaustion.rs](../tools/cli/tests/processes/exhaustion.rs), and the scripts
[`prompt_client_dropped`](../testing/bugs/mended/prompt_client_dropped.py) and [`deaf_clients_refuse_prompt_reads`](../testing/bugs/mended/deaf_clients_refuse_prompt_reads.py), which is for the first attempt.

**A later find.** A client whose replies were being withheld counted as slow even when it had none, and was dropped if it was the oldest. [A change to pipelines](shared-connections.md) made the script show that in five runs of eight. Empty output now counts as sent.

**Another, with cells.** The script showed in 2 runs of 12. A client with a withheld reply had waited 2.3 s for its next turn, and its excuse had ended after half a second. It now lasts until the client has been read, as it does for one with no reply.

## What is still open

If the replies behind full sockets pass the budget by themselves, somebody must go at once, and nothing yet tells a client that is about to read from one that never will. A proxy does not look again at all.
In six runs of the script, one of the 200 Python threads was dropped once, and none of the ten. `nor_are_many_whose_sockets_fill_at_once` is expected to fail.

The node could instead take no more requests until the doubt has passed. We did not build that, since clients that never read could then stop a worker for half a second with each 32 MB, again and again.
