# After a resume, every connection that had waited for it has one write refused

**Found by** `pawl chaos all-five-empty --size full`, which fails on it. It is open, and is the price of [a fix](bug-undated-connection.md) of a wrong answer.

**How it shows.** 40,000 stock connections came back to their nodes during a planned stop. After `pawl resume`, thousands of requests a second got `TRYAGAIN`, and over 800 a second still did ten seconds later.
The scenario demands that its other 140 shards refuse nothing, and they refused 6,825 requests. Nothing was written by those, and no answer was wrong.

**The cause.** A node that has just started has seen no epoch. It now takes the first that it sees for one that a reset may have opened, so each connection that is older has its next write refused, and is closed.
We showed that with one connection, and infer it for the large run from the rate at which its refusals fell. A node cannot tell a resume's epoch from a reset's, nor know that it has missed none in between.

**What is left to try.** A resume puts no version back, so it need not end a connection. The operator's vouch could name the last epoch that a reset or a salvage opened, and members could report that. A connection would then be bound only to it.
That changes the ledger and the peer format, and there has been no time for it.

**What to do meanwhile.** Send the write again on a new connection, or have programs connect after the resume.

**The test.** [`resume_refuses_waiting_connections`](../testing/bugs/resume_refuses_waiting_connections.py) is expected to show it. In its control the connection is made after the resume.
