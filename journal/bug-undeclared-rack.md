# A plan put two notaries in the first three nodes of ten

**Who found it.** Independent testing.

**How it showed.** `pawl chaos undeclared-rack` failed at the small size, where one shard refused writes, and the scenario was left out of the tests.

**What caused it.** The shard's free nodes were 0, 1, 2, 4 and 6, so two notaries had to be two apart. The plan took the first such choice, which was 0, 2 and 6.

**How it was fixed.** Of choices that are equally spaced, it prefers notaries in different thirds of the list. People list hosts rack by rack, so racks of one size begin at multiples of that size, and a pair across such a border is less likely to share one.

**What that cost.** This is only a better guess. A rack of nodes 4 to 6 would now take two notaries of that shard, and no placement protects every rack that nobody named.

**Which test shows it.** The scenario is in `tools/cli/tests/chaos.rs`, unchanged. A test in `tools/plan/src/planner/placement/tests.rs` tries every five replicas of ten nodes.
