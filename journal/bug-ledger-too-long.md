# A readmission wrote a ledger that no command could read

**Found by** a reading of the code, and shown by independent testing.

**How it showed.** With 16,384 shards, one `readmit` took `ledgers.json` from 10.9 to 19.5 MB. Every later command failed on it.

**The cause.** The operator's records were read with the limit of 16 MiB that guards a node against its host, and written with none.

**The fix.** They are read with no limit, since no host can touch them.

**The cost.** None.

**The test.** `the_operator_reads_any_record_that_it_has_written`, in [planning.rs](../tools/plan/tests/plan/planning.rs).
