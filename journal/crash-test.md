# The crash test

The simulator has a disk of its own, so nothing had run the real log and checkpointer through a power cut that keeps only some of what was written. Three bugs that revived deleted keys were in that gap.

[The test](../enclave/disk/src/crashes/mod.rs) takes a real folder through checkpoints, a kill, a full disk, a power cut, a new key and a deferred recovery. At each step it loads a copy with any of the unflushed sectors and names. It then repeats the work once for each call, with that call and up to three more failing.

| Option | Verdict |
|---|---|
| Interpose the C library | Many of the calls go straight to the kernel |
| A file system in memory, behind a trait | It would put a type parameter on all the trusted code, and test less of it |
| One function around each call, which does nothing outside the test | Chosen |

The test judges by a history of each shard's states, which is stricter than a digest. [The mutations](../testing/mutations/rules/disks.toml) put the bugs back.

It also covers a file system that accepts `O_DIRECT` and then refuses the write. The writer used to try that for ever, and now goes through the page cache as the reader did.

It does not cover the reserve's room, or segments of earlier formats. The writer keeps its own thread, so a seed does not fix the order of every call.
