# Hosts files that were silently misread

**Found by** independent testing, with files as people type them.

**How it showed.** One `Rack-A` among `rack-a` made a fourth rack. The plan promised to survive the loss of a rack, but that loss left 70 of 200 shards writable.
A missing rack, a heading, one host in two racks and swapped columns were accepted too.

**The cause.** Nearly any two words are a valid `HOST RACK`, and each line was judged alone. Nothing printed the racks that had been understood.

## Options

| Option | Why, or why not |
|---|---|
| Treat spellings that differ in case or punctuation as one rack | It guesses. Signed manifests compare names exactly, and some may have both `a` and `A` |
| Refuse names within an edit or two of each other | `rack-a` and `rack-b` are one edit apart |
| Refuse a rack of one node among larger ones | Racks of 3, 1 and 1 are a sound plan, and so are notaries on sites of their own |
| Look the hosts up | Plans are made before the machines exist, often where their names do not resolve |
| **Refuse what contradicts the other lines, and print the racks** | Chosen |

Racks enter in four places: the hosts file, `plan --racks`, `add --rack` and `rebalance --racks`. All four now share [one check](../tools/plan/src/planner/racks.rs).
It keeps numbers apart when it drops punctuation, since `r1-11` and `r11-1` are different racks. Hosts are put in lower case, since their case means nothing.

`add` without `--rack` was first to be refused in every cluster with named racks. But where each host has a rack to itself, the default is right, and scripts rely on it. So it is refused only where hosts share racks.

A later run of the file in 11 other saved forms found that lines which end in a lone carriage return were taken for one line, so that a comment could hide the hosts after it. They now count as lines.

## What is left

`rakc-a` still makes a rack, and shows only in the list that is printed. A heading is known by a few usual words, or by having no digit or dot where most hosts have one.
So a short name such as `backup` among `db0` to `db7` is refused, and must be written in full. A name and an address of one machine count as two hosts.

**The tests** are in [`hosts.rs`](../tools/plan/tests/plan/hosts.rs).
