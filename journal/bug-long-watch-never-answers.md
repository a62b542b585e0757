# A long watch never gave a value, and watchers starved each other

**Found by** independent testing of release 0.4.1.

**How it showed.** `pawl watch` of 50,000 keys, 40 ms from a healthy cluster, printed only errors. Of 200 clients that began together on overlapping keys, about ten were ever answered.

**The cause.** A watcher was answered only when all its reads had ended. After 1.8 s it failed, and lost what it had found. Its repeat read the same keys in a queue that went ahead of all first reads.

**The fix.**

- A watcher whose time runs out while its reads are ending gets what they have found.
- Each shard has one fair queue. A read's turn is its place in its own watcher's list, so a short list passes a long one.
- [The number of reads under way](../enclave/core/src/watch/window.rs) follows the link. It was 512, which is too few at a distance, and on a narrow link times out.

**Keeping the promise of 2 s.** A part says nothing of the other keys, so parts alone could hide a change for ever. These were weighed, and only the last was built.

| Way | Why not |
|---|---|
| Count the deadline from the last read that ended | The last key of a long list comes late, with no error |
| Keep the values for the next command | Its client may have had a newer value from another node meanwhile |
| Mark a part in its cursors | An error gives no cursors, so nothing could clear the mark |
| **A stream or a connection remembers its last answer** | |

After a part the time keeps running, so the error comes when it is due. After an error the reads have their whole time again. A client that opens a new connection for each command makes progress too, but gets no error between parts.

**Two wrong guesses.** A part was first given whenever a read had lately ended. A seeded run showed that this hid a stuck read in a short list, so there must also have been a backlog.
The window first grew by one for each read that took under a quarter of the deadline. It overshot by a factor of two, and the polls behind the reads lapsed.

**The cost.** A watched register takes 8 bytes more.

**The tests.** [long_watches.rs](../testing/sim/tests/scripted/long_watches.rs), [`long_watches_never_answer.py`](../testing/bugs/mended/long_watches_never_answer.py), and `distant_watches_only_fail.py`, which has 1,024 keys again.
