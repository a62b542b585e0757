# The operator's commands relied on names that they had not flushed

**Found by** a trace of the system calls.

**How it showed.** `pawl plan` never flushed the name of the folder that it made, so a power cut could have taken every key. And a command acted on a ledger or a manifest that the one before had renamed into place, but might have died before it flushed. A power cut would then have left an old copy of the folder. No power was cut to show either.

**Cause.** Each file's folder was flushed, but not a new folder's parent. And what could be read was taken to be durable.

**Fix.** Making a folder flushes its parent. A command flushes the operator's folder before it dials, and the ledgers' when it locks them.
The same trace found every acknowledged write flushed on four nodes, with its segment's name, and every other file flushed before it was renamed.

**Cost.** Two more flushes for each command. A command that runs beside another may still pass on a statement in the instant between that one's rename and its flush.

**Test.** [`test_flushes.py`](../testing/ops/test_flushes.py).
