# The operator's commands

`Procedure` in the core makes the decisions. These are the choices around it.

**A thread for each node.** The peer handshake is blocking code that the node already has, and a
thousand threads are cheap for a command that runs for seconds. A poll ends when all have answered
or none has for a second; a node that failed or is still silent is not waited for again. With 300
nodes on one busy machine, `status` took 0.28 s, and 1.35 s with two nodes frozen; `init` took 1.3 s
and `stop` 1.1 s. It has not been timed with 1,000.

**All shards step together,** so a step costs one flush of `operator/ledgers.json` and one poll,
however many shards there are. The file is saved before the step's orders leave, and is locked for
the whole command. Restoring an old copy of it is a rollback of the operator, which the model
excludes. It is [refused](bug-old-ledger-believed.md) all the same wherever a node shows it.

**`stop` rehearses first.** Otherwise one halted shard would be found only after the healthy ones
had been frozen.

**`stop` and `reset` refuse while the network is split.** The independent check cut the nodes into two groups, both of which the operator could
reach, and ran `pawl reset`. The rehearsal passed, since it asks only whether a write quorum answers the operator. But the replicas then
have to fetch from one another, so the shard stayed frozen until the cut was mended. Each node's status now lists the peers that it cannot hear, and
both commands stop before their first order if two nodes that answer cannot reach each other. A split that begins later can still freeze a shard until it ends.
They have since learnt to [go on without those that are cut off](bug-one-member-holds-up-commands.md), where the rest are a write quorum.

**A second `init` is known by having nothing to send.** A "finished" flag would need one more write,
which could itself be interrupted.

**A yes to `salvage` covers the incarnations that were shown.** Its first step may only re-send an
older vouch, and a later step could then have begun on disks that nobody saw. So the reports of
replicas that restarted after the question are withheld from it until they serve.

**Access lists need no command of their own.** Every hello carries one, so `user` just connects, and
any later `status` brings a node up to date too.

**`dev` holds a pipe to each node,** which exits when the pipe closes. The parent-death signal would
do the same, but only on Linux and only with `unsafe`.
