# Reads of large hashes took a node past its container

**Found by** independent testing.

**How it showed.** 500 connections pipelined reads of 16 KB hashes. Under a quota of 96 MiB, release 0.5.0 reached 804.

**The cause.** A worker could have 32,768 reads under way, each with a copy of its record. And while no check passed, each read asked its own replica again and again, and kept every answer. It also asked all the other replicas for the value.

**The fix.** Reads count against [a pool](memory-under-overload.md). That alone left a peak of 336 MiB in a stall. A read now holds one large answer from each member, and asks the others only whether they have something newer. The peak is 142 MiB.

**The tests.** [`large_reads_pass_the_container`](../testing/bugs/mended/large_reads_pass_the_container.py), those in [holdings.rs](../enclave/node/src/clients/holdings.rs), `while_no_check_passes_a_read_holds_one_copy_of_a_members_large_record` and `a_read_whose_own_answer_waits_for_a_check_asks_nobody_else_for_the_value`.
