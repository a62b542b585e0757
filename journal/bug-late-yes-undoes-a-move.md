# A command that had lost its network signed an old placement

**Found by** independent testing.

**How it showed.** `pawl retire` waited at its prompt while its machine dropped off the network, and a colleague made the same move. The first operator said yes. When the network returned, the nodes took the placement from before the move, and dropped the moved shards. With all five machines replaced, even a salvage then served retired versions.

**The cause.** A node's last answer stood until its connection failed. So the checks of the turn, of the manifest's serial and of the witnesses all passed on answers from before the prompt, and the command signed with the present date.

**The fix.** Each answer says which poll it is to. A command signs by the clock only on the word of nodes that have answered since it announced that date. It waits for the others if some quorum rests on them, and fails if they stay silent. So a command can now fail if a shard loses its read quorum just as it signs.

**The test.** [`late_yes_undoes_a_move`](../testing/bugs/mended/late_yes_undoes_a_move.py).
