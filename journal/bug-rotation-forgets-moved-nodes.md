# A rotation made nodes forget where peers had moved

Found by independent testing. A restarted node dialled rebuilt peers at their old hosts, and never recovered.

**Cause.** A rotation replaces a folder's manifest and leaves `addresses.toml`, which then seems the later word.

**Fix.** If a dial fails and the manifest names another host, the node tries that, and keeps it once the peer has proved its key. Only the manifest's host is tried second, so a silent old host costs one timeout.

**Test:** `a_node_finds_peers_that_only_its_manifest_has_at_their_new_host`, which is expected to fail at its last line.

## What is left

In the test the node serves, but its slot map keeps an old address. The cause was not traced; a peer that it never dials is the likeliest.
