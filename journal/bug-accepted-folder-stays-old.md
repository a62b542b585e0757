# An old folder that had been accepted revived a retirement, and lacked added nodes

**Found by** independent testing.

**How it showed.** A copy was made during the retirement of node 5, which was then called off, and node 6 was added. The copy was brought up to date as the runbook says.
`pawl retire --node 0` then set out to retire node 5 too. `clients/cluster.json` lacked node 6. And node 6 could not start from the folder that the runbook's steps made for it, which had only its keys and its certificate.

**The cause.** `resume --accept-old-folder` left `moves.json` alone, and wrote the lists of addresses only if some node had been retired. Only `pawl add` wrote the rest of a node's folder.

**The fix.** The command forgets an unfinished retirement or change of notaries, as `--abandon` does, and says so. It always writes the lists. `pawl certificate` completes the folder of a node whose keys have been put back.

**The cost.** A retirement that was still wanted must be asked for again. Moves that the manifest shows are not touched.

**The tests.** `a_backup_that_is_accepted_does_not_go_on_with_a_retirement_that_was_called_off` and `a_backup_that_is_accepted_lists_and_can_install_a_node_that_was_added_since`, in [old_folders.rs](../tools/cli/tests/processes/old_folders.rs).
