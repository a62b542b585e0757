# A full receive window hides that a client has gone

**Found by** independent testing, in the fix for [writes behind slow successes](bug-write-behind-successes.md).

**How it showed.** Flushes took 60 ms. A client sent 60 `GET`s of 4 KB, 80 `HSET`s, a `SET` and 16 MB more, and read nothing. Its link failed at 3.9 s. It gave up 3 s later, and wrote a new value at another node. The old `SET` replaced that at 11 s, at a node and at a proxy on TCP.

**The cause.** With a full window, silence shows only in two unanswered probes, and TCP sends those ever more slowly. One probe is no proof: a healthy client left one unanswered for a second.

**The fix.** A client whose window is full counts as silent once nothing at all has come from it for 1.8 s. The kernel is told to probe such a window each second, and a healthy client answers.

| Option | Verdict |
|---|---|
| Count all the time behind a full window | Refuses a long redis-py pipeline with no fault, since that reads only after it has sent |
| Start no write until the next probe is answered | The pipeline would run for one second in each of TCP's growing pauses |
| Go by the last packet from the client, with TCP's own probes | Built first. Independent testing had 97% of a healthy pipeline's 8,000 `HSET`s refused |
| The same, with `TCP_RTO_MAX_MS` | Chosen |

**The cost.** On a kernel without that option, a healthy client gets refusals if it neither reads nor sends for 1.8 s.

**The test.** [`full_window_hides_silence`](../testing/bugs/mended/full_window_hides_silence.py) and [`unread_pipeline_refused`](../testing/bugs/mended/unread_pipeline_refused.py), at a node and at a proxy.

## A window that had filled earlier

Independent testing found that a healthy client's writes are still refused if its window filled 3.5 s before it sent them, and they then wait for 1.8 s. We set the option only once the connection has been busy for a second, and it does not shorten a timer that is running.
This is open, and [`window_filled_earlier_refuses_writes`](../testing/bugs/window_filled_earlier_refuses_writes.py) is expected to show it.

We tried setting the option at a connection's first pipeline, and undid that. Linux then gives up on a closed socket with a full window after about 1.5 s, which [loses the replies of writes that were made](../testing/bugs/mended/closed_pipeline_loses_replies.py). The option is now [put back before a close](bug-probed-socket-loses-replies.md), so that could be tried again. It would also cap the retransmission timer of every connection that pipelines, which has not been tried on narrow or distant links.
