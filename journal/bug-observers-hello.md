# The observer's hello could take gigabytes

**Who found it.** Independent testing.

**How it showed.** 120 hellos of 4 MB, sent with the observer's key, took a node to between 2.7 and 5 GB.

**What caused it.** The hello was read and decoded before anything asked who had sent it. The timeout was for each read, so a trickle kept a handshake open.

**How it was fixed.** The observer may send no frame above 1 KiB, from its first. A caller has 6 s in all to prove its key, and the observer to finish its hello. A node copies its own list of users only for a caller that has proved its key. The hello of a node or the operator has no deadline while its bytes move, since a long list may have to cross a narrow link.

**What that cost.** A link whose TLS handshake takes over 6 s is dialled again.

**Which test shows it.** `the_observer_may_not_open_with_a_long_hello` and `a_trickle_of_bytes_does_not_keep_a_peers_handshake_open`, in `tools/cli/tests/processes`.
