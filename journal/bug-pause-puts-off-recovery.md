# A paused node put off its recovery

**Found by** reading the pauses of the node, the library and the proxy. It was not seen on real nodes.

**The cause.** After a pass over its shards, a recovery loop waits eight times as long as the pass took. A process that was frozen for 10 s in a pass would wait 80 s for the next. The status loop's reviews had the same rule.

**The fix.** Neither waits for over a second.

The pauses after errors in dials, relays, watches and the proxy's start are at most a second, and a refresh's is 1.25 s. A crowd's clients also wait for their turns to dial, but use their other nodes meanwhile.

**The test.** `a_pause_of_the_process_in_a_pass_does_not_put_off_the_next` in [agenda.rs](../enclave/node/src/recovery_loop/agenda.rs).
