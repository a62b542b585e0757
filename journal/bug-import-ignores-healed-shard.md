# An import went on passing over a shard that had healed

**Found by** independent testing.

**How it showed.** Lines of one shard came through a pipe, and that shard was out for over 30 s. Of 1,001 lines that came 5 s or more after it had healed, 990 were passed over. They were named, and the command exited with 1.

**The cause.** The import tries such a shard now and then, and since an earlier fix it does not wait for those tries. It looked at their results only when it had to wait for something else.

**The fix.** Before each line, it takes the results that have come. An export uses the same code.

**The cost.** None.

**The test.** The script [`import_ignores_healed_shard`](../testing/bugs/mended/import_ignores_healed_shard.py).
