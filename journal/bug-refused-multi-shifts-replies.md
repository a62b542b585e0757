# After a refused transaction, go-redis was given the values of other keys

**Found by** independent testing.

**How it showed.** A program used `TxPipeline` with a long first command. Later reads on that connection each got the reply from two places before, with no error. No fault was needed.

**The cause.** The refusal of `MULTI` left before the rest of the transaction had come. Redis all but never refuses `MULTI`, so go-redis stops reading at that error, and pools the connection if no more has arrived.

**The fix.** A `MULTI` that does not come alone gets `OK`. Its commands are refused, and `EXEC` gets `EXECABORT`, as for a transaction that Redis cannot run. One that comes alone is still refused, since its sender waits for that reply.

To close the connection would also mend it, but libraries then send commands again. To hold the refusal until `EXEC` would hang a client that waits.

**The cost.** A pipeline's first error now comes one reply later.

**The tests.** [`refused_multi_shifts_go_replies`](../testing/bugs/mended/refused_multi_shifts_go_replies.py), which uses go-redis if it is given one, and `a_transaction_whose_rest_is_on_its_way_is_not_refused_at_its_multi` in [commands.rs](../enclave/resp/tests/session/commands.rs).
