# After an erasure, nodes delete the files that a redo needs

**Found by** independent testing. It is open.

**How it shows.** A mistaken salvage does without unread files, and another prefix is then erased. When the files are mended, the nodes delete them. `salvage --redo` exits with 0, and serves a retired value.

**The cause.** Since `ad2c6fdc`, a mended file adds only the records above the horizon, and an erasure raises that.

**Untried.** Keep any file whose records the horizon has hidden.

**The test.** [Its script](patches/erase_makes_redo_lose_mended_files.py) is not in CI.
