# Revoking a password

## The problem

`pawl user remove` surveyed the nodes once, and printed "Every node has the change." if each reply had the new serial. It
exited 0 whatever they said. But the replies come at different times. The host lets the command reach nodes 0 and 1 alone,
restarts them with the old list, and lets them recover from 2 to 4. Then it lets the command reach 2 to 4 alone, and does
the same to them. Every node has said yes, no shard has halted, and the removed user writes again.

This is the trap that [the confirm round](confirm-round.md) closes for writes. We missed it here because the list travels
in every hello, which made it look as if it could only spread.

## The options

| Option | Verdict |
|---|---|
| One survey of every node | The attack above. It also lets one dead node block a revocation |
| Keep the list in a register | The confirm round would come free, but every read would need a quorum of that register's shard too, and a halt there would close all the others |
| Two surveys on the same connections | `Fleet` keeps a node's last word, and a busy line delivers the answer to an earlier poll. Every reply would need the number of its poll |
| **Two surveys, the second on new connections** | Chosen. No reply can be older than its connection. It costs one more handshake with each node |

[The threat model](../docs/protocol/keys.md#revoking-a-password) has the argument. Writing it down showed
that the second round alone was not enough:

- **A command that began earlier had the old list.** A vouch makes a replica serve with no witness, and `resume` read the
  list once, and could then wait two minutes for nodes. A removal confirmed in that time was undone by restarting all
  five, which a test now does. Holding the ledger's lock would close this too, but a salvage left at its question would then
  block an urgent revocation. So the list is read again, and sent, ahead of all orders.
- **A reply could overtake the list.** An event loop checked for a new list and then asked the replica. In between,
  another thread could learn the list and end that replica's recovery. It now checks after asking too. We found this by
  reading, and no test reaches it, since one thread must stall between two statements.
- **A second `rotate` retired the first password,** silently. Running it again after a failure would have retired the
  next one as well. It is now refused until `--finish`, so only two commands take a right away.
- **A removal must be repeatable, and a misspelt name must not succeed.** So `operator/removed-users.json` kept the names, until [the revocations](lasting-revocations.md) did.

The tests are in `tools/cli/tests/processes/revocation.rs`. With the second round taken out, the two that stage the attack fail.

## Where else one survey is taken as proof

| Where | Finding |
|---|---|
| The manual's line on `pawl_access_serial`, and the threat model | Wrong, and corrected. Both called a revocation complete once every node showed it, and scrapes come at different times too |
| `init`, `stop`, `resume`, `salvage` | Sound. The gather is ordered only once every fence's reply is in hand, and a report that says "gathered" in that ballot and incarnation must be later than the order. An old reply can only delay them. "Every shard serves" is news, and no promise |
| `init`'s check that no replica has data | Sound. It is made again on the fenced replicas, and the ledger is what forbids a second `init` |
| `salvage`'s choice of halted shards | Old reports can make a healing shard look halted. The replicas that serve are then fenced and gathered with the rest, so nothing more is assumed than the operator agreed to |
| `stop`'s list of nodes not seen to exit | A node whose link fails counts as gone. The digests are on record by then, so one that lives on is harmless |
| `status`, `--can-stop` and `/readyz` | Advice. A second round would not help, since the host can restart a node just after it. Wrong advice can halt a shard, but cannot give a stale answer. `/readyz` also passes on a node that is cut off in an old epoch, which `--can-stop` does not count. The runbook now says so |
| `pawl dev` | It runs the commands above, and uses `status` only to decide when to print its greeting and whether to try a planned stop |
| `user add`, `user rotate` | Undoing them only denies service. They now say that the nodes were told, and no more |
