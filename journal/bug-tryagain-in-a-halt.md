# A pipeline was told to try again by a shard that was halted

**Who found it.** Independent testing.

**How it showed.** The audit's `halt-in-move` demands `CLUSTERDOWN` for every request in a halt, and hundreds got `TRYAGAIN`.

**What caused it.** A command that follows a failed one on its key is not run, and the refusal did not say why the first had failed.

**How it was fixed.** Behind a `CLUSTERDOWN` the refusal is a `CLUSTERDOWN` too.

**What that cost.** Nothing.

**Which test shows it.** `what_is_behind_a_failed_command_on_its_key_is_not_run` in `enclave/resp/tests/session/ordering.rs`.
