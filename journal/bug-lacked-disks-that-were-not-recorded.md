# A salvage lacked more disks than it recorded

**Found by** independent testing, in the first form of [the rule about lacked disks](lacked-disks.md). Release 0.5.0 lost the same writes.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A machine was replaced in a halt. The redo did not ask for its disk, and refused `--disk` | The blank spare counted as a disk that had been read | A blank disk counts as lacked. `--disk` takes any folder with something from before a salvage | [`halted_replacement_hides_disk`](../testing/bugs/mended/halted_replacement_hides_disk.py) |
| Two nodes had each other's volumes, and the redo exited with 0 | The same | The same. A node deletes no foreign file while a salvage is in doubt | [`swapped_volumes_are_not_lacked`](../testing/bugs/mended/swapped_volumes_are_not_lacked.py) |
| A volume was mounted after the salvage, and the next start deleted its files | The log was written afresh over them, and the disk then had the new epoch | While a salvage is in doubt, the checkpointer keeps the segments that were not loaded, as a disk of their own | [`late_volume_is_not_kept`](../testing/bugs/mended/late_volume_is_not_kept.py) |
| The redo accepted the folder of an earlier machine of that number | Only the number was compared | A folder accounts for the salvages of its machine's time, and the refusal names it | [`redo_takes_earlier_machines_folder`](../testing/bugs/mended/redo_takes_earlier_machines_folder.py) |
| After a salvage by 0.5.0 and a retirement, the redo forgot the node | With no record, only present replicas counted | The next command that fences writes the record | `a_salvage_with_no_record_gets_one_before_a_move_can_hide_what_it_lacked` |
| Files that 0.5.0 could not read or link were deleted after the upgrade | Nothing kept or recorded them | That record also names nodes with unread files, which are kept as a late volume's are | `but_it_is_while_a_salvage_is_in_doubt` |
| `rebalance --abandon` took the shard off a joining node that had been lacked | Only new routes were checked | It refuses too | [`abandoned_move_deletes_lacked_disk`](../testing/bugs/mended/abandoned_move_deletes_lacked_disk.py) |
| A salvage died before its last manifest, and a colleague's redo asked for nothing | That folder knew the epoch only as one that may have been a salvage | Such a salvage counts as having lacked every replica that is out of sight | [`killed_salvage_hides_lacked_disk`](../testing/bugs/mended/killed_salvage_hides_lacked_disk.py) |

The first script then failed once, refusing the right folder. By the code, a salvage that left the blank spare out, for links that were not up yet, recorded it as unread. It now records it as blank.

**The cost.** A redo asks for a disk that really was blank, unless it has earlier disks of a read quorum. After a salvage, foreign and unloaded files stay until `--no-redo`.

**What is left.** A machine's time is told from the dates of a ballot and a manifest, so operators' clocks that differ by more than the time between a replacement and a salvage can mislead it. A salvage of which the folder has no record does not cover a machine that has been replaced since. And a colleague's command can make a folder forget `--no-redo`, so that a redo asks for a disk that was given up.
