# Overload and hostile input

The figures are from single runs on a 32-core machine whose load average was about 60 from other
work. They show behaviour, not speed. The tests are in `tools/cli/tests/processes/`.

## Clients that hold on

A session bounded its own memory, but nothing bounded the sum, and nothing ended a connection that
never logged in. One `MGET` of a thousand large values leaves 4 MB unsent, so 300 clients that do
not read could pin over a gigabyte.

Now a client is a *laggard* while the node waits for it to log in, finish a request or read. A
laggard goes after 10 s without progress, and the longest-lagging goes at once when a worker's
laggards hold 32 MB. A sweep each second was the other option; it would visit 40,000 idle
connections, and a second is time enough to make gigabytes of replies. Idle users are never dropped.

With 300 such clients arriving 15 ms apart at a node with one worker, it peaked at 109 MB and kept 9
of them, all gone 11 s later. Another client had no error, and waited 60 ms at worst. When 1,000
came at the same instant, they filled the shard's queue, and that client got one `TRYAGAIN`.

The price: a library that writes a whole pipeline before it reads is cut off if the replies outgrow
the kernel's buffers. Keep a pipeline's replies to a few megabytes.

## Ten times the load

Five nodes of one worker each served 114,000 requests a second when saturated. They were then
offered 1,137,000 for 3 s, over 2,000 connections with up to 256 requests pipelined on each.

| | Served | `TRYAGAIN` | `UNCERTAIN` | No reply in 5 s | Never sent | History |
|---|---|---|---|---|---|---|
| During | 624,525 | 13,259 | 4,030 | 979,106 | 1,789,835 | linearizable |
| Straight after, at 10,000 a second | 29,994 | 0 | 0 | 0 | 0 | linearizable |

No node passed 260 MB, but that is no clean refusal: most of the excess waited in socket buffers. A
burst beyond the coordinator's bounds was refused, and a test checks that each refused write left
nothing behind.

### Shedding

A limit on waiting time would also refuse `redis-cli --pipe`, whose input is always old. A node
cannot see whether a client backs off, so `clients/shedder.rs` goes by shape. It acts when more than
128 of a worker's clients each have over 16 operations outstanding, and some input has waited 0.5 s.
Each client then keeps 16, and the rest get `TRYAGAIN`. A few deep pipelines, or any number of
shallow ones, never meet that test.

Five nodes of one worker, 90,000 registers, and the same 2,000 connections. Latencies are of served
reads, from when they were due.

| | Shedding | Served | `TRYAGAIN` | No reply in 5 s | Never sent | p50 | p99 |
|---|---|---|---|---|---|---|---|
| 5 cores, 2,000,000 a second for 3 s | off | 1,971,197 | 0 | 1,536 | 4,025,817 | 5.1 s | 8.2 s |
| | on | 526,702 | 5,475,271 | 0 | 0 | 0.36 s | 1.3 s |
| 2 cores, 1,000,000 a second for 5 s | off | 221,016 | 57,702 | 1,023,123 | 3,700,881 | 2.1 s | 6.0 s |
| | on | 257,849 | 3,410,300 | 22,528 | 1,307,971 | 1.5 s | 6.7 s |

The first load is 7.5 times what five cores can hold. At 2,200,000 the generator itself fell 11 s
behind. The second is 7 to 12 times, on cores shared with other work, and was run with a crowd of 64.
Every history was linearizable. Straight after, a light load met no error, except on two cores with
shedding off, where nearly all of it failed.

Refusing is not free: while the load lasted, five cores served 142,000 a second, against 184,000
with no shedding. The first row served more in all only because its queues took seconds to drain.
The ordinary path shows no cost: 2,000 closed-loop connections, 16 deep, got 261,000 a second before
and 273,000 after, with no refusal. Nor was there one for `redis-benchmark -P 1000`,
`redis-cli --pipe`, `pawl import` or a preload.

Two tries failed. The first counted operations under way, and refused under a tenth of the excess:
popular keys make a pipeline wait after a few commands, so the backlog was in unparsed input. Now it
counts what each read of the socket yields, and a shed command does not wait for its key. The second
had a crowd of 64 and went on counting clients that had left, so `redis-benchmark` was refused as its
50 writers gave way to 50 readers.

**What is left.** Overload from 128 connections a worker or fewer, or from shallow ones, still meets
only back-pressure and the coordinator's bounds. A larger crowd of deep pipelines is shed when it is
slow, even if it would have backed off.

### The node was swamping itself

To offer ten times a node's capacity we first had to measure it, and it fell as clients were added: one core served 200,000 a second
to 64 connections of 16 requests each, and 40,000 to 2,000 of them. Over half of the reads had been repeated.

A worker took 256 events from the kernel on each turn, in order of arrival. So a peer's replies waited behind every ready client, were
taken for late, and were asked for again from all five replicas. Three changes followed:

- A worker takes all its events, hears all its peers, and then admits at most 256 clients or operations. The queue is now at the door.
  Alone, this was not enough: it still fell into the same state in some runs, with 24,000 reads under way.
- A read does not hedge while its peer is answering earlier requests, since a link keeps its order. With this, 0.4% were repeated.
- A shed command is refused as soon as it is parsed, where it used to become an operation first.

`testing/benchmarks/compare.py overload overload-deep --scale 0.1` finds what one node of one core serves to 2,000 connections, offers it ten times
that for 10 s, and at once goes back to a third. Three alternating runs of each:

| | Capacity, a second | Served meanwhile | Their p99 | Neither served nor refused | Failed afterwards |
|---|---|---|---|---|---|
| One request at a time, `645da7a` | 64,000 to 71,000 | 28,000 to 31,000 | 5.4 to 6.4 s | 768, 256, 400,527 | 0 |
| `99b1ee5` | 60,000 to 67,000 | 87,000 to 102,000 | 0.60 to 0.64 s | **0** | 0 |
| 16 deep, `645da7a` | 38,000 to 45,000 | 22,000 to 28,000 | 2.6 to 3.2 s | 256, 0, 2,816 | 0 |
| `99b1ee5` | 180,000 to 218,000 | 116,000 to 125,000 | 2.4 to 5.2 s | **0** | 0 |

The last row is 2 million requests a second at one core, and about its limit: a longer flood would have met the 5 s timeout, and the
3 s that followed had a p99 of 10 to 460 ms. Clients that send one request at a time are still never refused. They cannot ask for more
than they are given, and refusing one costs nearly as much as serving it.

## Floods and quotas

- Past `--max-clients`, a connection gets Redis's error and is closed. Open ones carry on.
- The peer port allows 128 handshakes at once. At first it turned the newest away, so 128 connections that trickled bytes kept every
  new link out. Now the address that holds the most gives up its oldest. A flood from 128 addresses, or from a peer's own, that renews
  itself twice a second could still do it, until [members were given places of their own](bug-flood-keeps-links-out.md).
- At `--max-memory`, writes that grow a register get `OOM`; reads, overwrites and deletes go on.
  The quota is reviewed twice a second, so a node can overshoot by that much traffic.
- The test for a full disk lowers a node's file-size limit. The default for `SIGXFSZ` would have
  ended the node, so it now handles the signal and treats the write as failed.

## Fuzzing

`testing/fuzz/run` gives each target two minutes under AddressSanitizer. An allocation above 8 MB fails, as
does an input that takes 5 s. It began with four targets, and property tests cover the same three decoders.

| Target | Also checks | Inputs | Failures |
|---|---|---|---|
| `client`: parser and session | A stranger starts no operation | 166,492 | none |
| `peer`: frames and hellos | What decodes encodes to the same bytes | 941,177 | none |
| `segment`: an edited segment | No entry is invented | 88,973 | none |
| `state`: a folder of them | The same, and damage is no error | 1,916 | none |

The first run of `state` reported 64 leaked bytes from the C library's thread-exit list. The loader
returned while its pool's threads were still ending; now it joins them. That target is too slow to
go deep, which is why `segment` exists. Decoded peer messages are not fed to a replica: a peer that
has authenticated is trusted.

At `99b1ee5` a minute of each found nothing: 149,702, 1,010,022, 104,063 and 6,378 inputs. The `client` target had stopped compiling some
time before, unnoticed, since nothing built it. CI now does.

### Every parser

There are now 16 targets, and they build with the stable compiler. Most begin from genuine inputs, or edit a genuine file, so that the search starts past the
length checks and seals. At `717e267` each ran for 13 minutes in two parts, and `handshake` for 15 in three, from an empty corpus and on shared cores.
**None failed**, in 50.8 million inputs. The edges are libFuzzer's count at the end, and include those of libraries, so they do not compare between targets.

| Target | What it reads | Also checks | CPU, s | Inputs | Edges |
|---|---|---|---|---|---|
| `client` | Redis commands, at a node and at the proxy | No user exceeds its role or its prefixes | 479 | 609,006 | 2,762 |
| `scan` | The pattern of `PAWL.SCAN` | It lists what Redis's rule matches | 480 | 8,276,405 | 691 |
| `calls` | A direct client's frames | The same as `client` | 473 | 1,050,677 | 1,429 |
| `replies` | Replies to a direct client's logic | Each operation ends once, as its own kind | 472 | 126,237 | 2,450 |
| `welcome` | All that nodes send to the library | Every request ends in time | 479 | 162,121 | 7,448 |
| `handshake` | The opening of a peer connection | No stranger is let in | 320 | 242,520 | 9,225 |
| `peer` | Frames and hellos | What decodes encodes to the same bytes | 492 | 8,124,786 | 3,177 |
| `orders` | The operator's signed orders | Only the signed bytes pass | 482 | 14,585,003 | 491 |
| `manifest` | Manifests and amendments | The quorums of any that is read meet | 487 | 2,760,917 | 5,231 |
| `folder` | The files of a node, a client, the observer and the operator's keys | What is signed comes out unchanged or not at all | 481 | 244,035 | 9,440 |
| `addresses` | `addresses.toml` | It survives being saved | 485 | 1,014,989 | 3,140 |
| `plan` | A hosts file and a placement | A plan that is made opens | 1,054 | 121,120 | 9,695 |
| `segment` | An edited segment | No entry is invented | 479 | 712,870 | 894 |
| `state` | A folder of them | The same, and damage is no error | 655 | 20,993 | 1,587 |
| `import` | A line of `pawl import` | It survives being exported | 479 | 11,201,046 | 1,937 |
| `http` | A request to the HTTP port | The port lives on | 580 | 1,544,155 | 3,776 |

To see that a target can fail, we made every signature pass, and took out the check of a record's lengths. `orders`, `folder` and `segment` each failed within a minute.

Most targets still gained a few edges in their second part, so these runs are not exhaustive. The operator's ledger and other private records have no target, since only the
operator writes them. The proxy's target covers its session, and not its sockets.
