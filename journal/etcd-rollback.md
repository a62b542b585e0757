# etcd under rollback

The question was whether an ordinary consensus store fails in the case that Pawl is built for, or
only might. etcd never promised to survive it: Raft assumes that a flushed write stays flushed.

`testing/benchmarks/etcd_rollback.py` runs five members of etcd 3.5.1 with default consistency. A key holds
`retired`. Members 3 and 4 go down, and 0, 1 and 2 acknowledge `current`. Then 0 and 1 restart from
copies of their own earlier data folders, and 3 and 4 return. Every read below is linearizable.

| Member 2, the only one with the write | Members 0 and 1 | Member 2 | Members 3 and 4 |
|---|---|---|---|
| Is down | `retired` | | `retired` |
| Was down, and has been back for 8 s | `retired` | `current` | `retired` |
| Stays up, as the leader | panic: `tocommit(22) is out of range` | `current` | `current` |

In the first row the stale majority elects a leader and serves the retired value, with no error to
the client. In the second the answer depends on whom one asks: member 2 had
applied the write, and answers with it while the other four do not. In the third a leader that
remembers what 0 and 1 acknowledged makes them crash, and the write survives. The host chooses which
of these happens, since it chooses who is down.

Each row was run once.
