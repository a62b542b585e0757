# Why the audit failed 11 of its 171 trials at 3fe51b93

None of the 11 gave a wrong answer. Five healed in more than 10 s, three did not catch a move at the stage that they wanted,
and three saw a refusal that they did not allow. The worst, `halt-in-move:racks`, took 16 to 19 s to serve after a salvage.

All runs here are of the release build of 3fe51b93, on three cores of a busy machine. So the times compare only with each other.

## Wrong guesses

`halt-in-move:racks` failed twice of twice, at 11.2 and 14.1 s. A trace of the recovery loops showed that a page took milliseconds, but the first page on each link took 0.6 to 0.9 s, and once 8 s.

- **The pacer yields to busy witnesses.** Every node was at full pressure, so it kept one page in flight. But the shards are tiny, and the later pages were quick.
- **A gathering dials its sources one after another.** It does, and that multiplies a slow dial by nine. It does not say why a dial on loopback is slow.

## The cause

The audit puts a relay in front of each port. To know which link a connection belongs to, the relay searched every process's open files for the caller's socket.
It did so for one connection at a time, in the thread that accepts.

| One run of `halt-in-move:racks` | |
|---|---|
| Connections | 9,046 |
| A search for a node; for a caller that it does not know | 48 ms; 135 ms |
| Dialling the node and starting two threads | 17 ms |
| The longest queue at one peer port | 58 connections, 5.5 s |

When eleven nodes restart, each dials every other from each of its loops. So the network that the trial had declared mended went on delaying connections for seconds.
That counts against the 10 s of healing. It also slows each `pawl status`, and the trials that interrupt a move need up to 18 of those within 30 s.

## The change

The relay accepts every call that waits, finds all their callers in one search, and dials the node from the connection's own thread.
No limit, workload, seed or verdict changed, and a cut holds as before.

| Seconds to heal after each of the three salvages | |
|---|---|
| Before: a run that passed | 7.1, 6.7, 7.1 |
| After | 4.0, 5.0, 7.0 |

After it, one run each of `halt-in-move:racks`, `held-move:zones`, `grow-and-shrink:safe-zones`, `past-the-bound:zones`, `broken-salvage:zones`, `quorums:w3` and `quorums:notaries` passed.
The last two had also passed when played alone before, and their refusals were never reproduced, so the relay is only a suspect for those and for `past-the-bound:zones`.
