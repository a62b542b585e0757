# A few megabytes of requests made gigabytes of replies

**Who found it.** Independent testing.

**How it showed.** 2,500 pipelines, each with a long `MGET` behind a slow write, took a node to between 1 and 2 GB. So, nearly, did 120 typed commands of 65,000 words.

**What caused it.** A turn built every reply that had fallen due before it sent any. A typed command could have any number of words.

**How it was fixed.** A turn that has built 4 MiB sends it, and applies the budget, before it builds more. A typed command may have 1,025 words, as an array may. Values that wait in a pipeline behind a slow step count against a node's budget too, once they pass 32 KB, and are discarded to make room. A long request behind a slow step is left in its socket, since its client is not at fault.

**What that cost.** A turn with very many replies may write to a socket more than once. While a shard stalls, reads get `TRYAGAIN` if more than 32 MB of values wait behind it.

**Which test shows it.** `replies_that_fall_due_together_are_not_all_built_at_once`, in `tools/cli/tests/processes/exhaustion.rs`, and `the_limits_are_exact_and_keep_the_connection`, in `enclave/resp/tests/session/hostile.rs`.
