# A late copy of the library's write replaced what came after it

**Found by** independent testing, three times.

**How it showed.** One node was paused during an import, which succeeded. The registers were then written anew, and went back to the imported values when the node woke. Through a proxy, a pipeline's first `SET` landed after its second in the same way. And a `PAWL.SET` whose peek had found no quorum undid a reset.

**The cause.** The coordinator chose the tag when it read the write, so a write that had waited outranked everything. A write with no peek did not even name its epoch.

**The fix.** The client [ranks every write before it leaves](../docs/protocol/late-writes.md#reads-and-versioned-writes). If it cannot peek, it asks a node for the floor. A plain write guesses its rank, and the coordinator checks it. We first had every plain write peek, but a simulated crowd then took a second longer to get over a flood. Its counters only rise, so an import's second attempt at a line outranks the first, and so does a later line for the same key. We did not make a plain write safe to repeat: that needs the client to choose the whole tag, and a dishonest one could then give two values one tag.

One thing still rests on clocks. A write that ended `UNCERTAIN` ranks below another client's later write only if their clocks agree to within the time between the two. Without a clock, each write would have to reserve its counter at a write quorum before its value left. The history is linearizable either way.

**The cost.** A plain write takes two more round trips if its guess is wrong: the first of a shard after a reset or a resume, or one of a register that a client with a faster clock has just written. A client without a read quorum of connections takes two more for any write. The library's format 3 has two new operations and one new outcome. A node of 0.2.0 still ranks a plain write itself.

**The test.** `a_plain_write_is_ranked_above_its_floor_the_clock_and_the_clients_earlier_writes`, `a_guess_that_is_turned_down_is_sent_once_more_with_its_floor` and `a_write_whose_peek_failed_does_not_leave_until_a_node_has_found_its_floor` in [direct/writes.rs](../tools/client-core/tests/direct/writes.rs), and the scripted `a_late_plain_write_of_a_direct_client_is_outranked_by_one_that_followed_it`.
