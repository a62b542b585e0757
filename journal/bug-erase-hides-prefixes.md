# `erase` erased live merchants by a line that it hid, and succeeded where it erased nothing

Found by independent testing. A last line cut to `m:{9` erased 110 live merchants, and the report showed only the first five prefixes. A second column, a comment or a typing mistake erased nothing, with exit code 0.

**Cause.** Any line was a prefix, and nothing counted what it matched.

**Fix.** A line must be one whole prefix that ends in `:`, `/`, `|` or `}`, and must not be the start of another line, since a cut can leave `m:`. An argument is taken as it is.
Before it asks, the command has a read quorum of each shard list the matching keys, and prints a count for every prefix. One with no match is left out, and fails the command at the end.

A repeat must still succeed, since that is how an interrupted erasure is finished. So the command's history keeps a digest of each prefix that it has begun to erase. Comparing command lines instead would pass a mistyped command the second time, and the erasure's tombstones are forgotten too soon to show it. Counting during the erasure would come after the question.

Independent testing then cut a list to `m:us:`, with which no other line began, and erased 20 live merchants. So the last line now needs its line end, which is the one sure sign of a cut. Comparing its separators with the other lines' would spare some editors' files, but fails for a list of mixed depths.
A cut line that another program has since ended passes unless it starts another line, and only its count shows the mistake. Another copy of the folder does not know that a prefix is a repeat.

**Cost.** Two replicas of each affected shard are walked, 4,096 registers a round trip, and the peer format has one more inquiry. It was not timed.

**Test.** `an_erasure_counts_each_prefix_and_fails_for_one_that_never_matched`, and the tests in `tools/operator/src/erase/prefix_list.rs`.
