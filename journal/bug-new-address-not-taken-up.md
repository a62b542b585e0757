# A command that was running did not take up a node's new address

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** The first `pawl status` from a copy of the observer's folder called a rebuilt node unreachable. A `pawl rebalance` that waited for a node gave up, although that was running at its new address.

**Cause.** The status had learnt the address, but went by its call to the old one. The move read the operator's folder only when it signed a manifest.

**Fix.** A new address gives the node a new line, and the old one's answers are ignored. A move reads the folder at each step while any node is away.

**Cost.** None that we know of.

**Test.** The two with `new_address` in their names, in `tools/cli/tests/processes/moves.rs`.

**Since then.** Independent testing saw that a half-edited `addresses.toml` would end a move that waited for a node. The move now keeps the addresses that it has until the folder opens again, which `a_move_that_waits_for_a_node_outlasts_a_half_edited_list_of_addresses` shows.
