# `export --skip-lost` left out healthy registers, and replaced the backup

**Found by** independent testing.

**How it showed.** The export's link delayed replies by 2.2 s for a while. The command exited with 0, and its file lacked one register for each 4 s of that, though none was lost. It named them on standard error. A stall after a long outage did the same.

**The cause.** A register was blamed if a listing of its shard succeeded and a read of it then failed. But a read that times out fails in just that way. The listing said nothing of the time of the read, and is awaited for longer.

**The fix.** A register is left out only if its shard has answered listings promptly, one after another, from the start of the read to its end. Otherwise the export fails, and the earlier file stays.

**The cost.** Over a link whose round trip is near a second, `--skip-lost` cannot pass an unreadable register until the member that is away is back.

**The test.** The script [`export_drops_healthy_registers`](../testing/bugs/mended/export_drops_healthy_registers.py). `an_export_names_the_registers_that_it_cannot_read_while_a_member_is_away`, in [lost.rs](../tools/cli/tests/processes/lost.rs), shows that one which is unreadable is still passed.
