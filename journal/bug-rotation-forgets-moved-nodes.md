# A rotation made nodes forget where peers had moved

Found by independent testing. A restarted node dialled rebuilt peers at their old hosts, and never recovered.

**Cause.** A rotation replaces a folder's manifest and leaves `addresses.toml`, which then seems the later word.

**Fix.** Where the two name different hosts, a starting node calls both until the peer proves its key at one. The file wins if the peer answers at both, since it may have been edited on purpose. A silent old host costs one timeout of 1.5 s.

We did not date the file instead: those that release 0.4.1 wrote have no date, and an edit by hand would not change it. Our first try fell back to the manifest's host when a dial failed. That left old hosts in the slot map: the workers took up a new layout only with a new manifest, the library's map was cached, and some peers are never dialled.

**Test:** `a_node_finds_peers_that_only_its_manifest_has_at_their_new_host`.
