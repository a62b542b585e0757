# Scripts that ran side by side took each other's semaphores

**Found by** CI, in which `recorded_writes_break_the_rules` failed once. Its output was lost.

**How it showed.** Two of five repeats ended with `faketime: sem_open: File exists`, before the fault began.

**The cause.** faketime names a semaphore in `/dev/shm` by its process id. Each script has process ids of its own, so they repeat, and a faketime that is killed leaves its semaphore behind.

**The fix.** [The rig](../testing/bugs/rig.py) gives each script its own `/dev/shm`. No script has changed.
