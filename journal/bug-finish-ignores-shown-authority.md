# `--finish` succeeded though clients would refuse the nodes' certificates

**Found by** independent testing, in four ways. Each needs a change of authority in mid-rotation. Release 0.4.1 compares no certificates.

| How it showed | Cause | Test |
|---|---|---|
| A node got the last files but for `certificate.pem`, and showed the first authority's `next-certificate.pem`. `--finish` had that node's file copied over the only good one, and then succeeded | Certificates were compared by their dates, though the shown one led to no authority of the folder | [`half_copy_shows_abandoned_authority`](../testing/bugs/mended/half_copy_shows_abandoned_authority.py) |
| A folder was rebuilt from a `keys.json` of before the change. `--finish` wrote a `ca.pem` that trusted no node | Any node whose last `enclave.json` was in the folder was taken for one that awaited this copy's files | [`rebuilt_folder_hands_out_wrong_authority`](../testing/bugs/mended/rebuilt_folder_hands_out_wrong_authority.py) |
| With the first fix, such a copy that had stopped at exit 3 asked for its certificates to be handed out after the other had finished | Each node was taken for one that awaited this copy's files. Now none is, if all show another authority | [`waiting_copy_undoes_finished_authority`](../testing/bugs/mended/waiting_copy_undoes_finished_authority.py) |
| A copy from before the change ran `--finish` first | See below | [`old_copy_finishes_under_wrong_authority`](../testing/bugs/mended/old_copy_finishes_under_wrong_authority.py) |

**The fix.** `--finish` ends a rotation only once every node shows a chain from the authority that it keeps. Until then it exits with 3, if the folder's `certificate.pem` would mend that node. Otherwise it refuses, and asks for the right authority.
A certificate from an authority of the folder is never older than one from another.

**The cost.** None in a plain rotation. A rebuilt folder that was also given a leftover `next-certificate.pem` is asked to copy `certificate.pem` from the nodes once more. If no node at all gets the last `certificate.pem` after a change of authority, the only copy is told that it is behind.

## A copy that finishes first

One copy changes the authority, and gives clients its `ca.pem`. A copy from before the change then runs `--finish`, and hands out the first authority's certificates. Those clients are cut off until they have that copy's `ca.pem`.
No node has ended the rotation by then. A node reports only the certificate that it shows, and no manifest names the authority. So a fix needs a change of the peer format or the manifest's.
The manifest now [marks each step of a rotation](copies-and-keys.md), which also replaced the rules above that compare authorities.

`resume --accept-old-folder` also writes `clients/ca.pem` from the folder's own keys, with no look at the nodes. The manual has `clients` copied from a client after it.
