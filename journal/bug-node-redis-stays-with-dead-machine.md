# node-redis stayed with a dead machine under steady traffic

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A cluster client with the manual's settings sent 20 reads a second, each with a deadline of 3 s. One of five machines went silent. A quarter of the reads then missed their deadline for 155 s, in 4 of 4 runs. No answer was wrong.

**The cause.** Each request restarts the socket's timer, so no error comes, and node-redis fetches a new slot map only after one. The nodes' map had dropped the machine.

**The remedy.** No server can reach that client. The manual now says to make a new one when a deadline passes, which healed within 10 s in 2 of 2 runs.

**The test.** There is none. The project's driver awaits each request, and then the timer fires.
