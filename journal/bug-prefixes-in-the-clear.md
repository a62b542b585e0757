# The saved list of users showed key prefixes

**Who found it.** Independent testing.

**How it showed.** After `pawl user add --prefix`, each node's `state/access.json` held the prefix in plain text.

**What caused it.** A node saved the list as the operator had signed it.

**How it was fixed.** The node seals it, under a key that is derived from the digest key and a fresh salt. The operator has that key too, so a list from a node's disk can still mend an old operator's folder. A list that 0.2.0 saved is read, and sealed as the node starts.

**What that cost.** Release 0.2.0 ignores a sealed list, and learns the newest from its peers. The `access.json` that a node is *installed* with is still in the clear, since 0.2.0 must read it. It has prefixes only if the folder left the operator's machine after they were added.

**Which test shows it.** `a_saved_list_shows_no_prefix_and_still_serves_a_node_or_the_operator`, in `tools/plan/tests/plan/users.rs`, and `a_list_that_an_earlier_release_saved_in_the_clear_is_obeyed_and_then_sealed`, in `tools/cli/tests/processes/logins.rs`.

**What is still open.** [`installed_users_show_prefixes`](../testing/bugs/installed_users_show_prefixes.py) is expected to show a prefix in the folder of a node that was added after the user. In its control the user is added later, and no file of the node shows the prefix.
