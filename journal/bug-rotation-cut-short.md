# A rotation that was cut short left a password that did not work

**Found by** independent testing.

**How it showed.** `pawl user rotate` was killed between its two writes. The user's file then had a password that got `WRONGPASS`, and the one that worked was gone from it. The library and the proxy read that file at every dial.
`user add` and `user rotate` also listed retired nodes as "Not reached".

**The cause.** The file was written before the list, so that the list would never have a password that nobody knew. The report went through every node that there had ever been.

**The fix.** The new password waits in the operator's own records, and goes into the user's file only once the nodes have been sent the list. Until then the command can be run again, and delivers the same password.
It counts as sent only once a read quorum of every shard has it, unless the cluster has never been initialised. Our first fix did not check that, and independent testing cut the operator off just then.
`--finish` is refused meanwhile, since it would end the only password that clients have. The report leaves out retired nodes.

**The cost.** Two more writes in the operator's folder.

**The tests.** `a_rotation_that_is_cut_short_leaves_a_password_that_works_and_can_be_run_again` and `a_change_of_users_does_not_miss_a_retired_node`, in [logins.rs](../tools/cli/tests/processes/logins.rs), and [`rotation_reaches_no_node`](../testing/bugs/mended/rotation_reaches_no_node.py).
