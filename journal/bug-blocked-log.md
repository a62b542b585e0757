# A log that was not read hung the node, and a stranger could fill it

**Who found it.** Independent testing.

**How it showed.** With standard error on a stalled pipe, 500 requests to the peer port filled it. Each further one left a thread behind, and the next restart of a peer froze the node, which then ignored SIGTERM. A slow reader gave thousands of threads.

**What caused it.** A thread wrote its own lines, sometimes under a lock. Every bad handshake was logged, by a thread that no longer counted against the limit on handshakes.

**How it was fixed.** One thread writes the log, from a queue of 1 MiB. Lines that do not fit are dropped and counted. An exit or a panic waits at most 2 s for the queue. Refused peers are logged once a minute for each kind of refusal, and so are the observer's stray frames. A handshake counts until its thread ends, even if it was evicted.

**What that cost.** A node that is killed loses the lines that were still queued. A refusal can be missing from the log for a minute, if another of its kind came first.

**Which test shows it.** `a_node_whose_log_is_not_read_goes_on_serving_and_can_be_stopped` and `strangers_on_the_peer_port_are_logged_sparingly`, in `tools/cli/tests/processes/exhaustion.rs`.
