# In a halt a new proxy said TRYAGAIN, and an old one was ready

**Who found it.** Independent testing.

**How it showed.** After all five nodes had restarted together, a proxy that was then started answered `TRYAGAIN`, with the node's `CLUSTERDOWN` quoted inside. One that had been running passed `/readyz`, and refused every request.

**What caused it.** The proxy wrapped every cause of a failed join in one error. Its `/readyz` counted connections, and a halted node accepts those from a client that has a map.

**How it was fixed.** A node's `CLUSTERDOWN` is passed on as it is. `/readyz` also needs a quorum to have answered lately. If no client's request shows that, the proxy lists one of a shard's 256 buckets, which a user with prefixes may do too. One shard that answers is enough, or a single halted shard would take every proxy out of service. A refusal for overload changes no verdict, for the same reason.

**What that cost.** An idle proxy with `--metrics` makes one such listing a second on each thread, and up to 17 while they fail. `/readyz` follows a halt by a few seconds.

**Which test shows it.** `in_a_halt_no_proxy_is_ready_and_a_new_one_says_clusterdown`, in `tools/cli/tests/processes/proxy.rs`.
