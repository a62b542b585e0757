# A burst of large commands left a node's other clients unanswered

**Found by** independent testing.

**How it showed.** 900 clients each sent one `EXISTS` of 1,024 hashes. Another client's `GET` waited 10 s, and nothing was refused.

**The cause.** Clients waited in one queue with no deadline, and each took a whole turn.

**The fix.** Once a client has had more than 16 operations in a turn, those that wait are sorted by the length of their input. Each size gets an equal share of the operations. Sorted input that has waited 0.8 s is refused. The `GET` now takes 0.1 s.

To read every client and put off its large command would show the true work. But it would move the input from the sockets into the node's memory, up to 256 KB for each.

**The cost.** One call to the kernel for each client that is sorted. A burst of more than 0.8 s of work is now partly refused: of 128,000 pipelined reads of hashes on 500 connections, 32,256 were served, where release 0.5.0 served 125,040.

**The tests.** [`large_commands_stall_a_node`](../testing/bugs/mended/large_commands_stall_a_node.py), and those in [queue.rs](../enclave/node/src/clients/queue.rs).
