# A rack that is partly cut off misleads the library, and versioned writes are refused

**Found by** independent testing. It is open.

**How it shows.** Nine nodes are in three racks, and one rack loses its links to four or five of the other six. Proxies still reach every node. A few `PAWL.SET`s that begin in the next 4 s get `TRYAGAIN`, though the two whole racks take every write.
Seven of nine such cuts failed a write, and eight writes failed in all. Nothing is stored.

**The cause,** by a reading of the code. A node of that rack still hears somebody outside, so at first it does not call itself away, and it says that the sound nodes are. The client believes the node that replied last,
and prefers one that has just refused it to one that is said to be away.

**What is left to try.** A node that is answering the client, and does not call itself away, should not count as away on another's word. There has been no time to try that.

**The test.** `a_write_that_is_refused_tries_the_nodes_that_the_refusers_call_away`, in [writes.rs](../enclave/core/tests/direct/writes.rs), is expected to fail.
