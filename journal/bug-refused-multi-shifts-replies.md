# After a refused transaction, go-redis was given the values of other keys

**Found by** independent testing.

**How it showed.** A program used `TxPipeline` with a long first command. Later reads on that connection each got the reply from two places before, with no error. No fault was needed.

**The cause.** The refusal of `MULTI` left before the rest of the transaction had come. Redis all but never refuses `MULTI`, so go-redis stops reading at that error, and pools the connection if no more has arrived.

**The fix.** If part of another command has come behind `MULTI`, the refusal waits for the rest of that command, and both errors leave in one write. go-redis then finds unread bytes, and drops the connection. A `MULTI` that comes alone is refused at once, since its sender waits for that reply.

| Option | Verdict |
|---|---|
| Answer `OK`, and refuse the commands and `EXEC`, as Redis would | Built first, and it mended go-redis whatever the network does. But Pawl's interface says that `MULTI` gets an error |
| Close the connection | Libraries then send commands again |
| Hold the refusal until `EXEC` | Hangs a client that waits |

**The cost.** go-redis makes a new connection after each transaction.

**What is left.** The fix needs the first two replies to reach the client together, and `MULTI` to reach the server with at least a byte of the next command. TCP and TLS split no write so early, but a relay could.

**The tests.** [`refused_multi_shifts_go_replies`](../testing/bugs/mended/refused_multi_shifts_go_replies.py), which uses go-redis if it is given one, and `the_refusal_of_multi_waits_for_a_command_that_is_on_its_way` in [commands.rs](../enclave/resp/tests/session/commands.rs).
