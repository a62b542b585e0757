# A wrong calendar aborted a node

Found by independent testing.

**How it showed.** A node started with its host's calendar in 1968. It recovered and served reads, and aborted at its first HTTP request.

**Cause.** `hyper` formats the date whenever it polls a connection, even if it is told to send none. `httpdate` panics on a time before 1970 or after 9999, and a panic aborts the node.

**Fix.** The HTTP port no longer reads the calendar. It answered one request on each connection and never read a body, so it needs only a parser of the request's head. It now uses `httparse`, which `hyper` used too. Seven crates leave the enclave. A check of the date before each request would not have done, since the host can change it between the check and the use.

Every other reading of the calendar in the node, the proxy and the keeper already takes an earlier time for 1970.

**Test.** `testing/bugs/mended/calendar_before_1970_aborts_node.py`. The fuzz target `http` covers the parser.

**Cost.** Responses have no `Date` header, which HTTP allows of a server with no clock.
