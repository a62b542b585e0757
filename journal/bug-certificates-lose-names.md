# A node's certificate lacked a name that it had been given

**Found by** independent testing, in three ways. Release 0.4.1 has them too. Each time the commands succeeded, and clients that used the name were refused.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second copy of the operator's folder renewed from its old request | `--install` compared no names | It refuses to drop a name that the node shows, and that this copy's certificate lacks | [`old_copy_renews_without_a_name`](../testing/bugs/mended/old_copy_renews_without_a_name.py) |
| Another copy added a name in mid-rotation | The refusal of `--finish` had only `certificate.pem` copied back, and the old next one was then handed out | Its remedy names both | [`finish_drops_new_host`](../testing/bugs/mended/finish_drops_new_host.py) |
| A node was rebuilt on a new host in mid-rotation, under a company's authority | `certificate --host` wrote two files, and named only the second | It names each, and so does `add` | [`rebuild_in_rotation_keeps_old_name`](../testing/bugs/mended/rebuild_in_rotation_keeps_old_name.py) |

**The cost.** A certificate that drops a name on purpose cannot be installed a second time until the node has it, unless it is [dated later](bug-only-folder-cannot-drop-a-name.md) than the node's.
