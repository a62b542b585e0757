# No critical alert fired for a shard whose members were all off

**Who found it.** Independent testing.

**How it showed.** With all five members killed, the other nodes ran on and Prometheus raised nothing critical.

**What caused it.** Only members report on a shard, so its series vanished.

**How it was fixed.** Every node exports `pawl_shards`, and `PawlShardsSilent` fires when fewer are reported on. The label of the quota's alarm is now `memory-quota`, as the runbook has it.

**What that cost.** A rule of your own that names `at-memory-quota` must change.

**Which test shows it.** A case in `testing/ops/alert_cases.yml`.
