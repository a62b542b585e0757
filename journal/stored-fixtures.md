# Pinning what users have stored

**The problem.** The record, the disk format, the ledger, the manifest and the list of users were all about to change. The only real folder in the tests was from 0.1.0.
Other tests made "old" files with the current code, and so would have changed along with it.

| Option | Why, or why not |
|---|---|
| Build the old releases in CI | Each took about two minutes on three cores, and needs the history and its dependencies for ever |
| Golden bytes for each format | They miss what spans files, such as a stop's digest of the records on disk |
| **Whole folders that the releases wrote** | Chosen. They are archives, since each has about a hundred files and its segments are mostly zeros |

[The script](../testing/stored/make.py) lists what it wrote, so the expected values do not come from the program under test.
[The test](../tools/cli/tests/processes/stored.rs) checks every register and password on every node. It then writes, crashes, salvages, stops and resumes, since a migration can pass at first and fail once old and new files are mixed.

**A wrong guess.** We took two salvages to be enough for a record that is lifted twice. But `ad3bd54`, which refuses disk format 4, started on the result. The first salvage had followed a resume with no write between.
With a third, it refuses both the crashed folder and the stopped one.

No archive has a move that is under way.
