# With the documented settings, go-redis's cluster client sent a write again

**Found by** independent testing.

**How it showed.** A node's machine lost power after it had stored a `SET`. Another client read that value, and wrote a new one. go-redis sent its `SET` again to another node, and the old value was back.

**The cause.** We advised `MaxRetries: -1`, untested. The cluster client has that by default, and sends a command again as often as `MaxRedirects` allows.

**The fix.** [The settings](../docs/clients.md#go-java-and-others) have `MaxRedirects: -1`, which loses nothing else, since Pawl never redirects. They also have timeouts.

**The cost.** The commands that were under way at a node that dies fail, and the program must send them again.

**The test.** It was run by hand, since `./test` has no Go. With the new settings the `SET` failed with a timeout after 3 s, and the later write stayed.
