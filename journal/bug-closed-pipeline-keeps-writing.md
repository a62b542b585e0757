# A pipeline went on writing after its client had closed the connection

**Found by** independent testing.

**How it showed.** With slow disks, a client gave up on a pipeline of 300 `SET`s after 3 s, closed its connection, and wrote a new value elsewhere. The node ran the rest of the pipeline, which replaced that value.

**The cause.** A session ran all the input that it held, whatever had become of its socket. A proxy stopped only when a reply could not be sent, which is a write or two late.

**The fix.** The writes that have not begun are [refused as held up](bug-held-write-undoes-reset.md) when the connection fails, or when it is closed after it has been busy for over a second. A close that comes sooner is no timeout, and may be from a client
that still waits for its replies. If it is not, the next reply makes the connection fail.

**The cost.** A client that sends a long pipeline and then half closes has the end of it refused. A proxy makes one more system call in each turn of a connection that has been busy for over a second. A client that gives up and stays connected cannot be told from one that waits.

**The test.** `the_rest_of_a_pipeline_writes_nothing_once_its_client_has_given_up` in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs).
