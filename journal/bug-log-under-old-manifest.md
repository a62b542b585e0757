# A log that was read under an old manifest

**Found by** independent testing.

**How it showed.** Shards were moved to a node, and its state folder was emptied while it ran. It wrote its log afresh, but not its manifest.
At the next start it deleted every record of those shards. With that done to all five replicas, a planned stop lost every register.

**Cause.** The node took any shard that its manifest did not give it for one that had left, and cleared the shard when a newer manifest brought it.
Nothing in the log said which manifest it was written under.

**Fix.** The high 24 bits of a segment's number are now the manifest's serial, which is raised before a new replica logs anything. A node loads nothing
until it has a manifest that new, from its folder, a peer or the operator. It also saves its manifest and its list of users again whenever its log finds files gone.
The serial is in the number so that the disk format stays as it is: release 0.2 orders such segments correctly, unless [the serial has fallen](bug-unread-segments-outrank-newer.md).

Independent testing then found that the first fix believed the *name* of a segment that it could not read, and so could wait for a manifest that did not exist. Only a sealed number gives a serial now.

**Cost.** A node that has lost its saved manifest reports that it is loading until someone brings one.
A log from release 0.2 has no serial. If it has records of other shards, the node waits for a peer that serves or for the operator, and goes by their manifest.

**Test.** `a_log_that_is_newer_than_its_nodes_manifest_is_kept_for_a_resume`, `so_is_a_log_of_release_0_2_which_names_no_manifest` and `a_node_saves_its_manifest_again_in_a_folder_that_was_emptied`, in `tools/cli/tests/processes/manifests.rs`.
