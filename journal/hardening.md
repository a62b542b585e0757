# Overload and hostile input

The figures are from single runs on a 32-core machine whose load average was about 60 from other
work. They show behaviour, not speed. The tests are in `tests/processes/`.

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

No node passed 260 MB. **This falls short of a clean refusal.** Most of the excess waits in socket
buffers, where a node cannot see its age, so clients meet their own timeouts far more often than
`TRYAGAIN`. A burst that the node does take in beyond its bounds is refused, and a test checks that
each refused write left nothing behind.

## Floods and quotas

- Past `--max-clients`, a connection gets Redis's error and is closed. Open ones carry on.
- The peer port allows 128 handshakes at once. A flood there leaves open links alone, but keeps new
  ones out while it lasts, the operator's too. Only a firewall prevents that.
- At `--max-memory`, writes that grow a register get `OOM`; reads, overwrites and deletes go on.
  The quota is reviewed twice a second, so a node can overshoot by that much traffic.
- The test for a full disk lowers a node's file-size limit. The default for `SIGXFSZ` would have
  ended the node, so it now handles the signal and treats the write as failed.

## Fuzzing

`fuzz/run` gives each target two minutes under AddressSanitizer. An allocation above 8 MB fails, as
does an input that takes 5 s. Property tests cover the same three decoders on stable Rust.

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
