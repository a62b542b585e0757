# The load generator

It has to measure a p99 of a few tenths of a millisecond at 126,000 requests a second over 40,000
connections, and to check every answer while it does.

## Choices

- **A thread for each share of the connections, on mio, woken by a timerfd.** A poll's own timeout
  counts milliseconds. The generator reports how late it was. Against Redis on a shared 32-core
  virtual machine, a sleeping generator was late by about 40 µs at the median, and by 250 µs or more
  at p99. Spinning, at 20,000 requests a second, that fell to under 1 µs and 44 µs. So comparisons
  spin when the load has cores of its own. In a profile most of its time is the kernel's TCP.
- **Keep a sample of every request, and work out percentiles afterwards.** That is 24 bytes a
  request beside the history, so memory grows with the length of a run. In return any grouping (by
  shard, node or tenth of a second) can be chosen later, and joining processes or machines is
  concatenation.
- **A write's id is the time in microseconds and the writer's number, and is also its version.**
  Versions then rise across threads, machines and runs with no coordination. Two writers that race
  on a hot merchant get an honest `STALE`, which is counted apart from failures.
- **Connections are used in rotation.** Reusing the last one freed would be cheaper for every
  server, and would turn 40,000 clients into a few dozen.
- **etcd is reached through a gateway from the Redis protocol to gRPC.** A driver of its own would
  have needed a second copy of the workload, the pacing and the checks. The gateway's round trip was
  0.24 ms at p99 in a run where etcd's read p99 was 7.4 ms. At a fifth of the customer's registers
  etcd peaked at 49,000 requests a second through it.

## A wrong guess

The first run gave Redis Cluster a read p99 of over 200 ms at the customer's load, and the generator
was the suspect. But it was only 1.4 ms late, and Redis was spending 36 µs a request: 4.5 of its 5
cores. Compilers were running on the same machine. With a spinning generator, three later runs gave
a p99 of 0.72 to 99 ms at 26 to 30 µs a request. Redis's busiest node has so little room at this
load that any neighbour tips it over. So each run now records the time that the hypervisor stole,
and figures for comparison must come from a machine that does nothing else.

## A bug in the measurement

With one node frozen, reads "through other nodes" showed a p99 of 2 s. Those reads had queued in
the generator for the frozen node's connections, and went elsewhere only when the slot map changed.
A request now counts against the first node that it queued for. Its delay still shows in the totals.

## It overwrote real registers

The load used the customer's own key names, such as `m:{42}:key-version`. Its versions come from
the clock and are near 4 × 10^17, so after one run a real register of that name answered `STALE` to
every rotation. Its keys now begin with `bench:`, which is not a setting. The hash tag is still the
merchant's number, so every key keeps its slot, and each is 4 bytes longer.

Load still slows other clients, so the generator also asks before it loads a cluster with other data.
A marker key would show only that it had been there before, and a sample would miss a few real
registers among its own. So it lists every key. With 2 million registers of 16 bytes, and five nodes
sharing ten cores, `pawl bench --duration 0` took 2.5 to 2.6 s against Pawl with TLS and 200 shards,
and 2.5 to 2.8 s against Redis Cluster, in three runs each. etcd keeps its keys in order, so the
gateway looks only on either side of the prefix. That took 0.05 s or less at 9,000 registers.
