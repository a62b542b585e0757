# An import went on passing over a shard that had healed

**Found by** independent testing.

**How it showed.** Lines of one shard came through a pipe, and that shard was out for over 30 s. Of 1,001 lines that came 5 s or more after it had healed, 990 were passed over. They were named, and the command exited with 1.

**The cause.** The import tries such a shard now and then, and since an earlier fix it does not wait for those tries. It looked at their results only when it had to wait for something else.

**The fix.** Before each line, it takes the results that have come. An export uses the same code.
Independent testing then showed that a batch which came after a lull was still passed over, while its first line was being tried. So it now also waits for a try, but only for as long as its input has lately kept it waiting.

**The cost.** While a shard is out, a slow pipe's other lines can be written up to 1.9 s late. Lines that come in the first 1.9 s after a shard has healed can still be passed over, and are named.

**The tests.** The scripts [`import_ignores_healed_shard`](../testing/bugs/mended/import_ignores_healed_shard.py) and [`import_drops_batch_after_healing`](../testing/bugs/mended/import_drops_batch_after_healing.py).
