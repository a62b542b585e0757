# Nodes ignored a corrected `addresses.toml`

**Found by** independent testing. Release 0.4.1 has it.

**How it showed.** Two nodes had once been rebuilt on other hosts. They moved again during a stop, so the operator corrected every file, as the runbook says. Their peers went on dialling the dead hosts, and the shard took no writes. `pawl certificate --host` then succeeded and signed nothing.

**The cause.** At each start a node took any address that its installed manifest lacked for later than its file, and threw the file's entry away. And `certificate` compared the new host only with the operator's own file.

**The fix.** A node keeps both addresses. Whenever the peer is lost, it tries both, and changes to the other if the peer proves its key only there. A file's date would not have done, since a node with an empty disk hears of the first rebuild after the edit.
`certificate` also compares with the manifest, or with `cluster.json` for a node that has never moved.

**The cost.** While a rebuilt node is down, its peers also call the host in their files. If the old machine has been turned on again, they use it until it is off.

**The tests** are [`second_rebuild_ignores_addresses`](../testing/bugs/mended/second_rebuild_ignores_addresses.py) and [`certificate_signs_no_edited_host`](../testing/bugs/mended/certificate_signs_no_edited_host.py).
