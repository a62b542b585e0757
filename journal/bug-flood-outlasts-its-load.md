# A sudden flood of seven times the load outlasts its cause

**Found by** the simulator. It is open.

**How it shows.** In [the simulated crowd](../testing/sim/src/crowd), the load rose at once to seven or eight times the usual, for 3 s. Almost nothing was served from its second second, and at eight times reads were still refused 10 s after it had ended.
A stall of 2 s in every node's link failed requests for about 7 s more. At four times the load, only the excess was refused, and nothing after two seconds.

**The cause.** This is [the queue that outruns its advice](advice.md#a-queue-that-outran-its-advice). Seconds of replies are queued before any client has heard that it should hold back, and the advice waits behind them.
Meanwhile TCP sends each reply again, which was about 45% of the packets. The simulated queues have no bound, so a real link would drop packets sooner. We have not run this on real nodes.

**Why it is open.** A quiet client seldom has a request under way, so it cannot see the queue for itself. [The remedies that we know](advice.md#a-queue-that-outran-its-advice) were tried earlier, and moved the limit from four times the load to about six. No new one has been tried.

**The test** is `nor_does_one_of_eight_times_the_load`, in `testing/sim/tests/crowd.rs`, which is expected to fail. It repeats exactly.
