# A node was ready before its disk had the data

**Found by** independent testing.

**How it showed.** Slow disks were replaced in turn, waiting for `/readyz`. After a power cut, a salvage lost up to two thirds of the registers.

**The cause.** A recovery may leave its records to a checkpoint, and only `/readyz/disk` waited for that.

**The fix.** `/readyz` waits for the checkpoint, for the stamp that names the epoch, and for a folder that lacks records to be written afresh. `/readyz/disk` adds only that the disk takes writes. A full disk has all that it acknowledged, and equal disks fill together, so that must not take every node from a load balancer.

**The cost.** A node with a slow, empty disk is ready later. It serves as soon as it did.

**The test** is the script [`ready_before_its_disk`](../testing/bugs/mended/ready_before_its_disk.py).
