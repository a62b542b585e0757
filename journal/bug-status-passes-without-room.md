# `pawl status` exits with 0 when no write quorum has room

**Found by** a reading of the code. It is open.

**How it shows.** Two of five replicas are at their quotas, and a write of a new register gets `OOM`. `pawl status` prints both alarms, but says that the shard serves reads and writes, and exits with 0.

**The cause.** The exit code goes by each shard's state, which takes no account of quotas. Only `--can-stop` does.

**Why it is open.** No fix has been tried. Until there is one, watch the `memory-quota` alarm as well as the exit code.

**The test.** [`status_passes_without_room`](../testing/bugs/status_passes_without_room.py) is expected to show it. In its control only one replica is at its quota, and the write succeeds.
