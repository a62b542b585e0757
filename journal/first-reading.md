# An independent reading of the documents

A reader who had written none of Pawl began at the README of fa45d6e, and did what the documents say: the README's session,
`redis-cli` and redis-py with and without the proxy, and then a secure cluster of nine nodes in three racks on loopback. That
cluster gained a user and a node, was rebalanced, retired a node, was stopped and resumed, lost seven nodes and was salvaged.
The reader also read every help text, and traced a read through the code. Systemd, Prometheus and the pages of figures were left out.

Every step could be done, and no relative link or anchor was broken. These are the places where the reader stumbled, in order.

| Where | The stumble | What was done |
|---|---|---|
| README | Nothing explained `m:{acme}:`, a rack, "with neither" or "goes by rack" | Each is explained or gone |
| | `pawl` is not on the `PATH`, and the arguments of `PAWL.SET` were not shown | Both are stated |
| | `pawl chaos rack-event` passed with two promises "untested" | The README says that it judges three |
| | By the table, two replicas down in a rack that has three would stop writes. They do not | The rows are reworded |
| Clients | `D`, the host, a peek, a slot map and "with 32" came unexplained | Each is explained where it first appears |
| | The table said that no versioned write fails, just below a run in which some did | It says what the library does |
| | The `PAWL.SCAN` example named no port, and `pawl set` got `STALE` after the README's session | Both work as written |
| | The page and the help said that only a higher version refuses a write. So does the same one with another value | Corrected |
| | `redis-cli` without `--tls` says `Protocol error, got "\x15"` | The page names that error |
| Deployment | A trial on loopback was one cell of a table, and no page showed how to add a user | Both are shown |
| | `pawl plan` said to keep only `operator` secret, though the nodes' keys and the passwords are beside it | It names the whole folder, and the guide defines it |
| | The manifest, "the unit" and the "first replicas" that `rebalance` prints were unexplained | Explained |
| Runbook | It promises `TRYAGAIN` from a read-only shard, but `pawl set --version` got `UNCERTAIN` nine times in nine | Documented, and see below |
| | "Frozen" meant two things, and "vouched", "two of any notaries" and "does not miss one notary" needed a second reading | Reworded |
| | How to undo a salvage came before how to make one | Moved |
| Monitoring | It opened with "witness" and `P+3I+2`. It gave 6 restarts to halt where the plan had printed 5 | It gives the figures by rack too |
| Protocol | "One of each is no quorum", "(or 3, by choice)", and a notary that "is a replica" | Reworded |
| Architecture | "A read" named no file, and left out the way that the README recommends | It links each step, and has the direct read |
| Help and messages | "The fewest.", "Count quorums:", "Of 5 replicas", "left out, as unavailable", "1 bytes" and a few more | Reworded |

## What needs more than words

All of these have since been mended.

- **A versioned write to a read-only shard took 1.8 s and ended as `UNCERTAIN`,** through the library. A node refuses the same write with
  `TRYAGAIN`. The library sent it again after each refusal, so a copy was nearly always unanswered when time ran out. It now stops after 1.2 s.
- **An honest restart warned that "the state folder is not whole".** The node keeps `manifest.json` and `access.json` in that folder once
  they have changed, and the log's loader counted them as damage.
- **`pawl stop` with the observer's folder** said that `operator/keys.json` was missing, and not that the folder may only look.
- **`pawl status` with an observer's folder that was shut out** gave only `AccessDenied` as the reason why every node seemed to be down.
- **`pawl retire`, when fewer than eight nodes would be left,** advised only adding nodes, though `pawl rebalance --notaries 0` would do too.
- **`pawl get` on a halted cluster** said "cannot connect", and advised salvaging a shard that need not be the key's. It now points to `pawl status`.
- **The picture of the status page** shows notaries under "version 0.1.0", a release that had none.
