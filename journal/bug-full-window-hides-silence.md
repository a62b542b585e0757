# A full receive window hides that a client has gone

**This bug is open.** Independent testing found it, in the fix for [writes behind slow successes](bug-write-behind-successes.md).

**How it showed.** Flushes took 60 ms. A client sent 60 `GET`s of 4 KB, 80 `HSET`s, a `SET` and 16 MB more, and read nothing. Its link failed at 3.9 s. It gave up 3 s later, and wrote a new value at another node. The old `SET` replaced that at 11 s, at a node and at a proxy on TCP.

**The cause.** With a full window, silence shows only in two unanswered probes, and TCP sends those ever more slowly. One probe is no proof: a healthy client left one unanswered for a second.

**Left to try.** Count the time for which replies have waited behind a full window as a hold-up.

**The test.** `full_window_hides_silence.py` is in [a patch](patches/open-bug-scripts.patch), and not yet in CI.
