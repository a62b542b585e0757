# A node lost its reserve to another program, and stayed full

**Found by** independent testing.

**How it showed.** A program wrote to a full disk just as its node had begun to free it. The node then took none of 300 overwrites in a minute, though it had garbage.

**The cause.** To use its reserve the node deletes that file, and anyone may then take the room.

**The fix.** A disk with plenty of room sets aside twice as much, and lends only half of it at a time.

A program that takes every byte as soon as it is freed still keeps the node from writing. No reserve would help, since the log needs new room too.

**The cost.** The reserve takes up to 54 MiB, and not 27.

**The tests.** [`reserve_taken_by_another_program`](../testing/bugs/mended/reserve_taken_by_another_program.py).
