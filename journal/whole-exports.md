# Exports that prove themselves whole, and restores

**The problems,** from independent testing. Half of an export imported with exit code 0. `"version": null` made a register with no version, which any plain write could replace.
A backup that was imported over 300,000 mistaken deletes restored nothing, and exited with 0.

## Where the proof goes

| Option | Why, or why not |
|---|---|
| A second file with a checksum | Exports go through pipes, and a copy can leave it behind |
| A header line and a trailer line | The usual way. But the manual promised a register on each line, and our own scripts read `line["key"]`, so users' do too |
| A number on every line | It shows a gap at once, but not a lost end. It also forbids writing shards in parallel |
| **Extra members on the first and last registers' lines** | Chosen. The writer holds back one line |

This has two costs. An export of nothing is one line with no key, because an empty file is also what a pipe carries from an export that failed to connect.
And lines that are picked with `grep` are refused only if they include the first or the last, so `--edited` is needed only sometimes.

The checksum is the sum of a 64-bit XXH3 of each register's key, version and value. A hash of the file's bytes would refuse a file that was only sorted or given other line endings.
A sum takes constant memory, and parts that are written apart can be added up. It is no defence against forgery, since anyone who can edit the file can remove the marks.

Hashes, and a write's user and time, will be new members under a higher format number. The reader checks that number before it complains of a member that it does not know.

A pipe is still imported as it arrives. To check it first, we would have to copy all of it, unencrypted, to a temporary file. Standard input that is a file is now checked first.

## Restoring over deletes

A versioned delete outranks the backup's line, as it should.

| Option | Why, or why not |
|---|---|
| `pawl reset` for many registers | It would bring back the exact versions. But it freezes shards, needs the operator's key, and shows clients a version that goes back |
| Fail whenever a line is superseded | Every import of a slightly old export would fail, and still restore nothing |
| **Write the old value at the next version** | Chosen. It is an ordinary write, and a late copy of the mistaken delete gets `STALE` |

The restore reads each register first, so it can be repeated, and need not roll back what has a value. It cannot tell a mistaken delete from a right one, or know that the backup's value was retired before the delete. So it has a dry run.

Its first form took two exports that had been joined, as a plain import safely does. Reading it again showed that the older line, coming first, would take the next version, and so put a retired value in force.
A restore now refuses a key that comes twice. That costs a 16-byte hash in memory for each key. Choosing the newer line would have meant holding the values, and cannot be done for registers with no version.

## Versions in a line

`null` and 0 are what a program writes when it has failed to find the version, so both are refused. No export ever had them. `"7"` can mean only 7, and is how JavaScript keeps a large number whole, so it is taken.

**The tests** are in [`lines.rs`](../tools/cli/src/registers/lines.rs), which cuts an export at every byte, and [`restores.rs`](../tools/cli/tests/processes/restores.rs).
