# Which copy hands out keys

## The problem

A copy of the operator's folder learns the manifest, the users and the ledger from the nodes. It cannot learn keys. So each command that hands out keys compared the folder with the nodes' reports, and named a remedy by which the copy could catch up.

There were five things that a copy could miss, each with a test of its own and a remedy of its own. Certificates were ranked by dates, names and authorities. Six bugs were mended with one more rule each, and independent testing then found more:

| What went wrong | Why no rule saw it |
|---|---|
| A copy from before a change of authority finished the rotation, and cut off clients | No node shows the next authority until the rotation ends |
| A copy from the middle of a rotation finished it too, and trusted a replaced key | The remedy for being behind was to run `--finish` |
| `user list` showed removed users | It never asked the nodes |
| After another copy's planned stop, `status` advised a salvage | A node that starts again cannot tell a stop from a crash |
| `rotate-keys --dry-run` passed, and the command failed | The dry run ended before the command connected |

## The options

| Option | Verdict |
|---|---|
| More in the nodes' reports, such as the next certificate | A change that has not been copied to the nodes still shows nowhere |
| Tie a rotation to a place: the machine and the folder's inode | The remedy is to fetch the newest copy, and that copy has a new place. A moved folder, or a job that checks it out afresh, would be refused too |
| Forbid a change of authority in mid-rotation | It ends one case. Names and added nodes are as invisible |
| A random number in the manifest for every change of a key or certificate | `certificate` must work while too few nodes answer to sign. Outside a rotation, a node shows its certificate anyway |
| **A random number for each step of a rotation, and "never had" for the rest** | Chosen |

None was measured, since they differ in what they refuse and not in speed.

## The design

A copy is behind if the cluster shows something that it has never had. It keeps the last number that it has signed, and a digest of each certificate that it has replaced. A node that awaits its new files shows something that the copy once had, so no date is needed to tell ahead from behind.

Two equal copies cannot be told apart, and need not be. The first to take a step signs a new number, and the other is then behind. So a rotation belongs to the copy that took its last step, which is the one that began it unless the folder has been handed on.

There is one refusal, and one way on from it if the newest copy is lost: `rotate-keys --accept-old-folder`. That is the only code that brings keys up to date, and it runs on the operator's word. It is not a part of `resume --accept-old-folder`, which operators also give for a restore or on a new machine.

A rotation that an earlier release began has no number, so no copy can show that it is the newest. Each is refused until one takes over.

A stop signs its ballot into the manifest, and waits up to two seconds for the nodes to save it. A failure to sign does not undo the stop.

`behind.rs` in the operator's crate has the check for every command. The test of the same name has a table of all the commands, and fails if `pawl help` lists one that the table lacks.

## Names

`certificate --host` replaced a certificate's names. Given a load balancer's, it took the node's own away, and shut out every proxy. A rebuild on a new host would have taken the balancer's away in turn.

Keeping only the node's host would have mended the first of these. Names now stay until `--drop-name`. `--name` exists because `--host` moves a node that does not answer, and nothing tells a balancer's name from a new machine's. Once any other node has the name, that move is refused.

## What independent testing found

| Find | Mend |
|---|---|
| An old copy rebuilt a dead node without the balancer's name. A dead node shows no certificate | A node that does not answer gets the names that the running ones share |
| With no node in sight, an old copy issued certificates, and said nothing | It needs the operator's word. At first its own planned stop also counted, but a copy that lacked a name could stop the cluster, and then take that name off every certificate |
| After a restore, a copy from the lost history finished its own rotation and cut off every client. It kept every number that it had signed, so the restored one was among them. That was a wrong guess: a copy that is ahead of a restore is as bad as one that is behind | It keeps only the last |
| Such a copy certified the key of a node that the restore had undone | The node's keys must be those of the manifest |
| A copy that had caught up on the users kept a revoked password in `clients`, and said nothing | The check compares the password files with the list |

## The cost

- Each step of a rotation signs one more manifest, and saves `keys.json` twice more. With a passphrase, each is a run of scrypt.
- A stop signs one manifest.
- `user list` and `history` dial the nodes.
- A colleague who used to catch up with `--finish` must fetch the folder.
