# `--forget-disk-keys` blamed resealing for an unread file

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A node had started with an unreadable segment, and recovered. After a rotation the command always said to run it again later, and `pawl status` showed no alarm.

**The cause.** The file may need the old key, so the refusal is right. But the node reports only that it needs that key, and the command knew of one reason.

**The fix.** The refusal names both reasons, each with its remedy. To say which applies would change the peer format.

**The test.** [`unread_file_keeps_old_disk_key`](../testing/bugs/mended/unread_file_keeps_old_disk_key.py), which also follows the remedy.
