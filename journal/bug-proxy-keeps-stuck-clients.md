# The proxy kept stuck clients, and dropped prompt ones

**Who found it.** Independent testing.

**How it showed.** A client that wrote a huge pipeline before reading hung for ever. Forty such clients used up the budget, after which healthy ones were dropped. 3,000 unfinished requests held 768 MiB.

**What caused it.** The proxy had a rule of its own. It counted only replies, had no timeout, and dropped whoever passed the budget last.

**How it was fixed.** The node's rule moved to `enclave/resp/src/slow_clients.rs`, and both use it. A connection that lags rests with its worker between turns, so that dropping it frees its memory at once. Both try one more write before they drop a client for being late, since the kernel reports room only once much of its buffer is free, and so made a steady reader seem deaf.

**What that cost.** A client of the proxy that takes no reply for 10 s, or stays 10 s in mid-request, is now dropped.

**Which test shows it.** `clients_that_never_read_or_never_finish_are_dropped_and_an_idle_one_is_not`, `clients_that_do_not_read_share_a_budget` and `a_client_that_reads_slowly_and_steadily_is_kept_by_a_node_and_by_the_proxy`, in `tools/cli/tests/processes/proxy.rs`.
A proxy or a node that woke from a long pause also dropped clients that had read everything. The last write mends that too, and [`pause_drops_prompt_clients`](../testing/bugs/mended/pause_drops_prompt_clients.py) shows it.
