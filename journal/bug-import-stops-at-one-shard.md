# One shard that took no writes ended an import

**Found by** independent testing.

**How it showed.** One shard of three could only read. The import of an exported file ended after 30 s, said that the cluster had served nothing, and had sent no line to the other two.

**Cause.** An export is ordered by shard, and the window had one clock for the whole cluster. It ran out before a line of another shard had been read.

**Fix.** The window also keeps a clock for each shard. Once either has run out, a new line has one attempt. If that is refused, the shard's lines of the next 1.9 s are named as given up, and are not sent. The next is tried beside the other shards' lines, and so on. Any answer from the shard ends this.
A line still waits for the one before it on the same key. The import stops early only when every shard has refused.

At first each such try held up the window. Independent testing showed that a file which alternated among silent shards then went at one line in two seconds.

**Cost.** If the whole cluster stops serving, the import reads on until it has tried every shard, and names each line on the way. Each silent shard takes up to 1.8 s, where the whole import used to stop after 30 s.

**Test.** `an_import_goes_on_past_a_shard_that_takes_no_writes_and_names_each_of_its_lines` in `tools/cli/tests/processes/backups.rs`, and [`import_crawls_past_silent_shards`](../testing/bugs/mended/import_crawls_past_silent_shards.py).
