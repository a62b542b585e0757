# A node's folder outgrew a Kubernetes Secret

Found by independent testing. 600 KB of prefixes made a folder of over 1 MiB.

**Cause.** It held the whole list of users.

**Fix.** Past 64 KiB it holds an empty list, and the node learns the true one from its peers or the operator.

**Test:** `a_long_list_of_users_stays_out_of_a_nodes_folder`.
