# What a close calls off, and when the server looks

**The problem.** [A killed client's write replaced a later one.](bug-killed-clients-write.md) TCP shows a server the same FIN whether its client has gone or is waiting for replies.

## Which writes

| Option | Verdict |
|---|---|
| Call off only after a second | What we had. It loses writes |
| Call off every write at any close | `nc -N` could then write nothing at all |
| Send a byte, and wait for a reset | RESP has no byte that a client ignores |
| Over TCP, call off the writes with no version. On a Unix socket, ask the kernel which kind of close it is | Chosen |

A write with a version can replace only a lower version, and is bound to its connection's era, so it may go on for a client that may be waiting.

One use of the clock is left, and it can only refuse. A half-close that comes after a second's wait calls off everything, as it did before. Node.js ends a socket by a half-close, so without that a Unix client which gave up in this way would have become less safe.

## When to look

A write is safe if the replies that rank it were made before its client left. So it is not enough to act on a close when its event comes. A thread can be held up after it has polled, and then read a reply that is newer than a close which it has not seen.

| Where | How | Cost |
|---|---|---|
| The library | It asks the caller just before each copy leaves. The proxy answers by polling that client's socket | Two system calls for a plain write at a proxy |
| A node | While a stock client's write is under way, it takes its events once more, between reading its peers and handling what they sent | One `epoll_wait` in each such turn |

Polling each writer's socket at a node would cost a turn as much as it has writers. The second look also reads the clock, so a write's deadline no longer goes by a time from before a pause.

The end of TLS brings no event of its own. So a node decrypts ahead on a connection that has a write under way, or a command that waits. [That and the wait for a reset](bug-unseen-close.md) used to begin after a second, and now begin with a connection's first write. A connection that only reads pays what it did.

These costs are counted from the code, and were not timed by themselves.

## What is left

A close that the network holds, or that waits behind more input than the sockets take, cannot be seen. A write that is under way meanwhile may take a tag until its deadline.
