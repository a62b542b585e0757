# The audit log and the operator's history

**The problem.** A security review asks who changed a register, who was refused, and what the operator did. A register named only its
last writer, a refusal left only a counter, and the operator's commands left nothing. [docs/audit.md](../docs/audit.md) says what was built.
The options that lost were judged by reasoning, and not built.

## When a write is logged

| Option | Outcome |
|---|---|
| Flush a line before the write begins | It misses nothing in a crash. But a full or hung log disk would stop key rotation, and each write would wait for a second flush. The host can delete the line anyway |
| Through `tracing`, with a second writer | One wrong filter would put keys in the ordinary log |
| At each replica | Five lines for a write, none of which knows the client or the outcome |
| **Where the write came in, once it has an outcome, through a bounded queue** | Chosen. Stock clients, the library, the proxy and imports all pass one place. A crash loses the last lines, and a missing `stop` line shows that |

A forwarded write is also logged by the node that makes it, since the first node is the one in trouble and may never learn the outcome.

- **Rotation needs no signal.** The thread compares the path's inode with its own before each batch. With SIGHUP, a forgotten `postrotate` would write to a deleted file for ever.
- **A full disk keeps its lines.** The thread takes a torn line back and tries again. With the log on a 64 KB tmpfs, 70,000 writes all got `OK`.
  Once there was room, the file had 66,636 whole lines and a `dropped` line for 3,364.
- **Refusals are cheap to cause.** Unlimited, a stranger could fill the disk, or crowd a write's line out of the queue. So they get half the queue, and those with no login get 10,000 lines in ten seconds.
- **A failed login's name is logged only if it is a user's.** People swap the two words of `AUTH`.
- **`key_hex`, where an export has `key_base64`.** The node links `hex` already, and each new crate in it is trusted with the data.

## What it costs

Each figure is the range of three alternating runs on 16 cores of a virtual machine, with every history checked and no request failed. The logs were on the nodes' disk.

Flat out, with nine nodes: `testing/benchmarks/cost.py`, with a wrapper that adds the flag. Up to 0.1 cores were stolen in the writes, and 0.4 in the reads.

| Build | Writes a second | Servers' CPU for a write | Reads a second | For a read |
|---|---|---|---|---|
| Before | 65,200 to 66,000 | 122 to 124 µs | 559,000 to 775,000 | 2.3 to 3.4 µs |
| Log off | 66,500 to 71,000 | 116 to 122 µs | 552,000 to 802,000 | 2.6 to 3.5 µs |
| Log on | 65,900 to 66,800 | 121 to 124 µs | 542,000 to 827,000 | 2.4 to 3.6 µs |

The 1.77 million lines took 186 bytes each, and none was dropped. At 6,000 writes a second, that is about 100 GB a day for the cluster.

The customer's mix at 50,000 requests a second, through the library, with five nodes of two cores and 10,000 merchants. 0.14 cores were stolen.

| Log | Read p99 | Write p99 | Slowest read | Slowest write |
|---|---|---|---|---|
| Off | 0.52 to 0.96 ms | 4.6 to 5.3 ms | 3.7 to 5.1 ms | 10.6 to 16.4 ms |
| On | 0.56 to 0.93 ms | 4.7 to 4.9 ms | 5.1 to 7.6 ms | 11.6 to 21.6 ms |

The log's threads used 1.9 µs of CPU for a line, with their flushes, which is under 2% of what a write costs when flat out. The worker's part, a copy of the key and one lock, was not measured alone.
The rates and p99s differ by less than the runs do. The slowest read was slower in each run with the log on, and the cause was not looked for.

## Where the history is kept

| Option | Outcome |
|---|---|
| In the cluster | Every copy of the folder would see it. But `init`, `resume` and `salvage` run when nothing can be written, and a restore would roll the record back |
| In the signed manifest | It would grow without end, and every node would be sent it |
| One file in the folder | Commands overlap, so a lock could not tell which of them still runs. Two copies could not be merged by copying |
| **A file for each command** | Chosen. Its lock tells a running command from an interrupted one, with no signal handler and after a power cut too |

The price is that a copy of the folder lacks another's commands. The list says so each time, marks where a command met such changes, and takes several `--dir`.
Errors' texts are not kept, since a parser's error can quote the file of keys. The shards come from the orders that were sent, so a new command has them without any code of its own.
