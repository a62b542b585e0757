# Earlier figures of the crowd

These are from [the rig](../testing/crowd/README.md) of 20 real nodes and 1,000 proxies.

**These figures are of builds up to release 0.4.1,** in which no answer waited for the voters. The library still read by peeks.

They are from 32 virtual AMD EPYC cores, with `--seconds 8` and the calm tail cut to 5 s. Each figure is one run, and every answer was right.
Other pages say where the time goes in [floods](floods-at-full-size.md), [returns](page-window.md) and [saturation](saturated-crowd.md), and which build each run had.

| Load | Reads a second | Writes a second | Read p99 in ms | Refusals' p99 in the worst second | Cores stolen |
|---|---|---|---|---|---|
| Target | 27,000 | 1,000 | 250 | 50 | |
| Twice | 28,416 | 1,404 | 62 | 12 | 0.0 |
| Four times | 28,409 | 1,984 | 124 | 18 | 0.1 |
| Ten times | 26,906 | 1,910 | 308 | 172 | 0.3 |

From 3 s after each flood, read p99 was at most 4.1 ms.

| Event | Failed reads | Worst second's read p99, against 50 ms | Cores stolen |
|---|---|---|---|
| `zone-frozen` | 0 | 13 | 0.0 |
| `zone-empty` | 0 | 25 | 0.0 |
| `move` | 14; 46,360 | 1,167; 2,169 | 2.0; 14.4 |
| `deploy` | 81,128; 43,833 | 3,779; 4,719 | About 3; 9.9 |

These ran on 16 cores, with `--seconds 6`.

| Case | Result | Cores stolen |
|---|---|---|
| `saturated` | 26,500 reads a second, and 17,300 in the worst 3 s. The median second's p99 was 309 ms | 0.8 |
| `deploy`; `deploy-moving` | Reads failed only as all the proxies were killed, and p99 reached 1,027; 1,303 ms | 1.4; 1.5 |
| `cores-nodes` | 59% of the reads and 33% of the writes were served, against a target of 40% | 0.7 |
| `cores-proxies` | 97% and 94% | 0.9 |
| `cores-both` | 86% and 71% | 0.8 |
| `node-flapping`; `node-slow` | No read failed, and p99 was at most 18; 43 ms | 1.5; 0.3 |

A proxy spent 250 µs on a request, against 200. A write's 28 packets are missed too.

## The simulator, at `d92a0c21`

These are from `pawl-sim crowd`, after peeks were removed. [The manual](../docs/crowd.md#capacity) has later runs, all with checks.

| Case | With a cell's checks | What is served |
|---|---|---|
| Twice the load, a hot merchant, a zone's restart, every client's restart, or 50 ms more for each packet | Yes | Everything |
| Three times the load | Yes | At least 39,000 of 43,000 reads a second |
| Ten times, for 5 s | Yes | At least 25,000 reads a second. Nothing is refused from 1 s after it |
| The same from 4,000 clients | Yes | At least 25,000. Nothing is refused from 2 s after it |
| Twenty times, for 1 s | No | Almost nothing for 2 s after it. Nothing is refused from 4 s after it |
| Three times the load from 40,000 clients | Yes | At least 19,000 reads a second |
| Five times, from as many | Yes | 8,800 in the flood's worst second. Nothing is refused from 3 s after it |
| Eight times, from as many, for 2 s | No | Almost nothing. The last refusal is 9 s after it |
| Machines that lose 5% to 35% of their time, and then a zone | No | Every read, and all but 0.1% of the writes |
| Clients that share one core, and need two | No | Every read, in about 2 s. Most writes fail |
