# A quota that did not bound its node

**Found by** independent testing.

**How it showed.** A node with `--max-memory 20` held 247 MiB, because its peers had room. And `pawl status --can-stop` cleared a second node, after which no new register could be written.

**Cause.** The quota only changed a member's answer to a query. If the others were a write quorum, the store went to every member, and catch-up brought whatever had been missed.
`--can-stop` counted the full node toward the quorum.

**Fix.** A member at its quota allows a margin for the writes that were promised room. Then it refuses stores that would make it grow, and stops catching up.
`--can-stop` refuses a node without which a shard would lose its write quorum with room. It does not refuse one whose shard has no such quorum anyway, since restarts are how a quota is raised.

The alternative was to answer `OOM` as soon as any member is full. But the flag is the host's, so one host could then stop all new registers in its shards.

**Cost.** The full node falls behind, so reads through it take longer. A recovery must copy everything to be safe, so a node that is restarted with too low a quota [still goes past it](bug-restart-exceeds-quota.md).

**Test.** `at_the_quota_a_member_takes_the_writes_under_way_and_then_stops_growing` in `enclave/core/tests/replica/requests.rs`,
and `one_node_at_its_quota_stops_growing_and_no_other_can_then_be_stopped` in `tools/cli/tests/processes/overload.rs`.
