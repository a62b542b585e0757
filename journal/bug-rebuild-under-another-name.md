# An added node could not be rebuilt under another name

**Who found it.** Independent testing.

**How it showed.** The runbook's edit changed nothing on the older machines, which went on calling the dead name. It also called for restarts that `--can-stop` refused.

**What caused it.** An added node's address is in the manifest, and no command changed it.

**How it was fixed.** `pawl certificate` signs the new address into the manifest, if the node does not answer at its old one. An address that changes in the manifest outranks an `addresses.toml` that was installed before the change. So no node needs an edit or a restart.

**What that cost.** To override such an address by hand, a node's folder needs the newer `manifest.json` too. A node of 0.2.0 still prefers its own list.

**Which test shows it.** `a_node_is_rebuilt_under_another_name_with_no_edit_or_restart_of_the_others` in `tools/cli/tests/processes/moves.rs`.
