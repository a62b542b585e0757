# Dividing the protocol's page

`docs/protocol.md` had grown to 9,700 words, by `wc -w`. Safety rules stood beside timing constants, and many rules were given in terms that only that page defined, such as *decider*, *floor*, *change*, *contested* and *inquiry*.

| Option | Result |
|---|---|
| Cut the operator's rules, and link to the journal | Not tried. The journal's pages describe the design of their own day, with leases and peeks, so the present arguments would have been nowhere |
| Move the sections as they were | Not tried. It shortens the page, and leaves each sentence as hard as it was |
| Rewrite in whole sentences, with one page for each subject | Chosen |

The main page now has 3,300 words. With the ten pages in `docs/protocol` there are about 11,500, so **the whole grew by nearly a fifth.** Dropping the constants saved less than it took to replace the terms with phrases, and to say what each rule prevents.
Some terms stayed, because the code and the formats use them and no phrase was short enough: *horizon*, *vouch*, *gather*, *witness* and *notary*. Each is defined where it is first used. No new reader has tried the pages yet.

Reading the text against the code found these:

- The table of defences called a majority "the default". Small clusters default to the other two.
- The glossary said that no answer is given without a check, which is false with `--trust-single-copies`. It also called a node a process, though cells rest on the difference.
- A tag without a value was said to come from release 0.2. A redone salvage makes them too.
- The rule for equal digests spoke of "a lower horizon", and did not say whose. The first rewrite guessed the replica's, and the code showed that it is the coordinator's.

## Older names

The journal's pages keep the words that the code had when they were written.

| In the journal | In the manual |
|---|---|
| Life | One process of a node |
| Side | The old or the new members in a move |
| Newcomer, leaver | A member of only the new side, or only the old |
| Deputy | The node to which a write is forwarded |
| Clearing | The drain at the end of a revocation |
| Ride | To share a round with a higher write |
| Follow | A watch's poll of a shard |
| Cover | The nodes to which one client stays connected |
| Away | Silent, cut off, recovering or stopping |
| Bare tag | A tag without its value, from release 0.2 |

`Life` in a process's report, `Clearing` and `Deputy` were renamed in the code, with the simulator's leases. The other names are in code that was not rewritten, and their definitions explain them.

## The other pages

By `wc -w`, the changelog went from 6,000 words to about 2,200, and the page on crowds from 2,200 to 700. The known issues stayed at about 2,400: dividing them saved nothing, since each entry now says what to do.
We aimed to cut a third of the pages for clients, the formats and `docs/protocol`, and missed that. The formats are mostly bytes, and nearly every sentence of the protocol's pages is a rule or its argument.
Two cuts failed tests that read the pages: the excerpt for `redis.asyncio`, and the recipe for etcd's `put`. Both went back.
