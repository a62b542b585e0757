# Strangers could hold a gigabyte in unfinished handshakes

**Who found it.** Independent testing.

**How it showed.** 16,000 connections that each sent most of a long ClientHello took a node from 14 to over 1,000 MiB.

**What caused it.** Only the number of clients bounded the handshakes, and TLS keeps up to 64 KB of an unfinished message. It does so after the handshake too, where a user that had logged in had no timeout.

**How it was fixed.** Handshakes share 64 MiB, by the code that judges slow clients. The oldest is heard once more and then dropped, so a storm of honest clients does not evict itself. A connection that has sent nothing has no TLS state. After the handshake, an unfinished TLS record counts as an unfinished request, and each client that has not logged in counts 8 KB.

**What that cost.** A handshake has 10 s, where it had 8. With more than about 7,000 clients in mid-handshake, or 4,000 on one worker that have yet to log in, the slowest are dropped.

**Which test shows it.** `unfinished_handshakes_share_a_budget_and_keep_no_prompt_client_out` and `a_user_that_leaves_a_long_tls_record_unfinished_is_dropped`, in `tools/cli/tests/processes/exhaustion.rs`.
