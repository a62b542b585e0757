# Planning moves

`rebalance` and `retire` must find a placement that is even, keeps to the racks, and is close to the present one.

## The options

- **Plan afresh and move to the result.** Not tried. A plan puts a shard's replicas on neighbours in a ring, so one more node shifts
  the ring under most shards.
- **A minimum-cost flow.** Not tried. It would be exact for replicas alone, but whether a shard outlasts a rack depends on its replicas
  and notaries together, and a flow cannot say that.
- **A search from the present placement**, which is what we built. It mends each shard's flaws, and then hands shards from the busiest
  node to the least busy, along a chain of nodes if it must. It has no proof that it moves the least possible, so the tests compare it
  with the lower bound. Doubling a cluster of 120 shards moves exactly half of the 600 replicas in each of three layouts. It also moves
  exactly half of the 360 notaries where racks are named, and a few more where they are not.

A command that is run again plans afresh, from the manifest and a small record of what was asked. A saved list of moves would go stale
if a node died in between.

## What was wrong at first

- **It was slow.** Doubling 99 nodes with 2,000 shards took 29 s to plan, in a test build on a busy machine. Every shard counted "its
  notaries are on nodes that hold replicas" as a flaw, and searched a thousand changes for a cure that did not exist. It now knows
  which flaws are unavoidable, rules out most exchanges before judging them, and compares fewer. The same case takes 0.6 s.
- **A retirement promoted notaries to even out the shares.** Replacing one dead node then took extra moves of nodes that had nothing
  to do with it. Now `retire` changes a node's kind only to keep a shard as safe as it was.
- **Only the ends of a route were judged by rack.** A notary that was to become a replica left at once, and a node of any rack kept its seat.
  That could put two notaries in one rack, whose loss then [stopped the shard's writes](independent-check.md) until it was back. No answer was at risk.
  Now no step may fare worse in a rack's loss than both ends. If the quickest order fails that, the notary waits until its rack has another, which
  takes up to six moves. If that fails too, the search looks for other seats, and the preview names the shards that were held back. Refusing the whole
  command would have kept every other shard from moving. Of 1,495 rebalances from random crowded placements, 985 had such a step before, and none has now.

## What it does not do

- It moves no replica in order to even out notaries. Nine nodes in three racks were left with a spread of 3 around a share of 12.
- `retire` moves only the leavers' seats. From 24 nodes to 16, with 200 shards, that left a spread of 12 replicas around a share of 62.
- The ring's small sets of peers only break ties, so a node of a cluster that has grown has more peers than in a fresh plan.

## Notaries when no rack is named

A plan used to put a shard's three notaries on neighbours. An undeclared rack of neighbouring nodes then took two of them, and stopped
writes that counted quorums alone would have served. Now they are a third of the list apart, as far as the replicas leave room. This
gives each node more peers, and we have not measured what that costs.

In the full-size placement of `undeclared-rack`, no shard now has two notaries in the rack. The small one still fails, by one shard of
20. Its free nodes are 0, 1, 2, 4 and 6, so two notaries must be two apart, and the plan chose 0, 2 and 6. Breaking that tie the other
way would pass the scenario without making any other rack safer, so we left it. It has [since been broken by a rule](bug-undeclared-rack.md).
