# The saved list of users showed key prefixes

**Who found it.** Independent testing.

**How it showed.** After `pawl user add --prefix`, each node's `state/access.json` held the prefix in plain text. So did the `access.json` of a node's folder that left the operator's machine afterwards.

**What caused it.** A node saved the list as the operator had signed it.

**How it was fixed.** The node seals it, under a key that is derived from the digest key and a fresh salt. The operator has that key too, so a list from a node's disk can still mend an old operator's folder. A list that 0.2.0 saved is read, and sealed as the node starts.
The operator seals the list that it puts in a node's folder in the same way, if any user has a prefix. Release 0.2.0 will not start without a list in the clear, so that file also has an empty one, of serial 0.

**What that cost.** Release 0.2.0 ignores a sealed list, and learns the newest from its peers. If it was installed with a sealed one, it lets nobody in until then.

**Which test shows it.** `a_saved_list_shows_no_prefix_and_still_serves_a_node_or_the_operator` and `the_list_that_a_node_is_installed_with_shows_no_prefix`, in `tools/plan/tests/plan/users.rs`, and `a_list_that_an_earlier_release_saved_in_the_clear_is_obeyed_and_then_sealed`, in `tools/cli/tests/processes/logins.rs`.
