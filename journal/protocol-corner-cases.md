# The protocol's corner cases

[The protocol](../docs/protocol.md) gives each rule with a short argument. These are the longer arguments and the timing details behind some of them, as they stood at `438807c6`.
They use [the older names](protocol-pages.md#older-names).

## Writing

The coordinator asks the members for `newest`. A read quorum of replicas is enough to choose a tag, but
nothing is stored until a write quorum seems to be up, so that an outage gives a refusal with nothing
stored. Beyond the read quorum, it counts on a member without asking if that member took its last
store, has been heard in the last second, and is not [away](#advice). A wrong guess
can only turn a refusal into an uncertain write. So a stored record does not show that a write quorum
serves in its epoch. A plain write's counter is one more than the highest seen, or the clock when the write began if that is
greater, unless [a direct client](../docs/protocol/late-writes.md#reads-and-versioned-writes) has given it. No tag is chosen after the write's deadline. Then the record is finished. Any failure after the first store has left is reported as uncertain.

That is all for a plain `SET` or `DEL`, which is a *blind* write. Every other write is a [change](../docs/protocol/conditional-writes.md).

If `newest` has a version, and the write's is no higher, that record *blocks* the write. The
coordinator finishes the blocker, unless it is settled, and answers from it: success if it has the
same version and value, and otherwise stale.

In the background, members finish records that stay unsettled, and fetch what they missed from a
peer whose digest differs. That keeps reads to one round. Safety does not need it.

### A write that is handed on

A node may have lost too many of a shard's members to write it, while one that it hears says that it still hears a write quorum. The node then makes that member its *deputy*, and acts as [a direct client](../docs/protocol/late-writes.md#reads-and-versioned-writes) would.
It does the same if it hears a write quorum only by counting members that last said that they take no new record, and the deputy hears one without them. Those are the members that do not serve, have a backlogged log, or are at their quota.
Their reports may be old, so they only choose between nodes and refuse nothing. And a node that has lost no member hands nothing on.
It finds the register's floor from a read quorum, and ranks the write: it names the floor's epoch, and for a plain write a counter that is above the floor's and no lower than the clock. Under a versioned floor that counter is a guess. A write that a direct client has ranked keeps its rank.
It sends the write once, with the version of the list of users that allowed it: its serial plus the number of revoked passwords. The list travels ahead of the write. The deputy coordinates it, and never hands it on again.

If too few replicas are in reach, two notaries can give the floor, with any one replica, as they can a read's. The floor is then the highest `newest` of all that have replied, in one epoch.
One of any two notaries is [a holder](../docs/protocol.md#why-this-is-safe) of each complete record, so no such record is above it.
A direct client that asks a node for the floor is given it in the same way.

So the deputy is given nothing that a direct client could not give it, and the same argument holds. However long the frame is held up, it undoes no reset, and its rank does not rise.
The deputy refuses it if its own list of users is newer, and from then on treats it as a write of its own, so a revocation [ends it](../docs/protocol/keys.md#writes-that-are-still-under-way) like any other.
The client's later commands on that key wait for the outcome, as they do for any write. Once the write has left, it is uncertain unless the deputy answers by the deadline. What peers say of themselves only chooses the deputy.
A node that has been a deputy answers the writes in hand before it exits, and then refuses others for a second, in which its peers learn that it is stopping.

## Changes

A *change* is a write whose outcome depends on what the register holds: a versioned write, a conditional one, or a command on a hash's fields.
It takes the same three rounds as a blind write, with the query as the first phase of Paxos. A *proposal* is a tag's counter and writer.

1. **The query asks for a promise,** under a fresh proposal and for the version that is to be stored. A read quorum of replicas must give it. Each returns its newest record, and the highest is the *parent*.
2. **The new tag must be above the parent's,** or the coordinator proposes again. It applies the command to the parent, and finishes the result.
3. **A replica refuses a record below its promise,** even a blind one, and even if it holds a higher record. It does acknowledge again a record that it took before that promise.
4. **A change that writes nothing is answered from a complete record.** If the parent is not settled, the coordinator finishes it, or *rewrites* it: the same value under the new proposal.
5. **A write that raises the version has no other condition.** Otherwise an abandoned "7 to 10 if x" could outrank a completed "7 to 8 if x". So a versioned write replaces a string or a hash alike.

**Why each version has one winner.** Let `x` be complete, and let `y` have the same version and a higher proposal. The query for `y` met one of `x`'s holders.
Had that promised first, it would have refused `x`. So `y`'s parent is at least `x`. Every stored record of that version above `x` therefore descends from `x`, or from a later blind write, and anyone may finish it.

### Keeping promises

Promises are never logged or copied. Copying them in a recovery [would not be enough](changes.md). A replica keeps those that it no longer has by refusing every record below its *minimum*.

- **It forgets a promise after a second or two, and raises its minimum to it.**
- **It promises only counters below a limit that it knows to be complete.** The *limit* is stored, confirmed and settled with each change's record, 1.8 s ahead of the clock. After a quiet spell it takes two rounds of its own, which wait for no disk.
- **Every transfer copies the limit, and a member raises its minimum to that** when it ends a recovery, and when a move changes the side that reads. A store reply from an earlier membership does not count.

A limit that was complete before a promise was given is held by every later life of that replica, and by the copiers of a move, as a complete record is. So the promise is kept.
Limits and minimums begin at 0 in each epoch, since a change that has stored anything goes on in no other. Plain and versioned records have separate ones, so versioned writes never push up a plain write's counter.

### A write that is outbid

Whoever cannot get a write quorum because of promises pauses for a random time, and goes on as a change. That includes a blind write, and a reader that was finishing a record.
It then proposes ahead of the clock by twice its age, so that newer changes give way to it. A blind write whose query finds a recent promise also goes on as a change.

Its first attempt may have been seen, so it must find out what became of that. Each store names its record's parent, and replicas remember these for as long as they do promises.

| The new parent | The change |
|---|---|
| Descends from the attempt | Gives that attempt's answer, once the parent or a rewrite is complete |
| Descends from a record below the attempt | Is applied afresh. If it now writes nothing, a record above the attempt must be complete before it says so |
| Descends from a blind write above the attempt | Is uncertain. A blind write succeeds, since it can be ordered just before that one |
| Is of unknown descent | Is uncertain |
| Has the versioned write's own version | Goes by the value, and needs no descent |
| Has a higher version | Is uncertain, unless it is a versioned write and the replicas remember its version |

In the last case, a replica answers with the highest record that it has taken of that version, and the contest goes on beneath the higher one. It does so only if it has forgotten nothing from the first attempt on.
A lower record can never be complete, or the first query would have found it. The winner began before the higher version was complete, so it can be ordered before that.
A replica that has recovered counts all below the limit as forgotten. One that has copied for a move counts only what its witnesses took before Joint, since later records need the new side too.

## Direct reads

Pawl's client library applies [the read rule](../docs/protocol.md#reading) itself, and so reads in one round trip. It
*peeks* at a read quorum of replicas at once. Each answers alone, and only if it is serving, with its
epoch, its `exposed` and its settled record. One of them is asked for a large value. If a reply is
late, the client peeks at another replica, in another rack if it can. That is a *hedge*.

A hedge helps against a dead node and does harm on a congested network, so the client judges each node beside the others.
A reply is late after the node's mean round trip and four deviations, as in TCP (RFC 6298), but not before it has taken half as long again as the newest reply did.
The mean counts for at most 0.4 s, and so does a reply that is more than 1.8 s old, so a stall in the past leaves a request the time to hedge.
A quiet client waits at least 10 ms, and any client waits longer for a node that is busy. If no node at all has answered, it waits 200 ms.
A node is *silent* when another has answered a peek that left no earlier, and it has itself sent nothing for 100 ms, and for twice the time after which it is late, up to 0.9 s.
Coordinators judge their peers by [the same code](../enclave/core/src/flow/timing/peers.rs).

Hedges are paid from a budget of one call for every ten requests, with a reserve of 16. It is free to replace a node that is silent or [away](#advice), unless that node is also
busy. It is free too once another node has answered a peek that left 0.9 s later.
Only a peek shows silence. So when a relayed call is late and cannot be hedged, the client *sounds* that node and one other, with a peek whose reply is only a sign of life.
It sounds another replica too when a peek has waited 0.9 s without a hedge, and nothing is being heard. The reply also brings it advice. A hedge that is made so late asks every replica that is left.

A client with 512 requests under way lets each shard have only about as many as it has ended in the last 0.8 s. The others wait in the client, and are refused after 1.4 s.
So an overload costs the excess, and the rest is served. A coordinator holds writes back by [the same rule](../enclave/core/src/flow/timing/admission.rs), with a period of 0.4 s.

- **Only replies to this read count,** and they must be of one epoch and one membership. Nothing
  is cached. Reads of one key [share a round](../docs/protocol.md#shared-rounds) only if none of its peeks had left when they began. A client that has four
  rounds of a key under way holds the next back until one ends, or for as long as a reply may take, so that a hot key's reads gather in it.
- **A node is who it says it is** over TLS, whatever address led to it. So two addresses for one node
  cannot make a quorum.
- **The client finishes no write.** A replica whose peek met a write sends a second reply, a
  *follow-up*, when that write is settled or retracted. If that is late, the client peeks at other
  replicas, which may have seen the write end, or not at all. If the replies still give no answer, the
  client asks a node to coordinate the read. That is also how it reaches the notaries.
  Its other reads of that register meanwhile peek again. A late replica that no other can replace is
  waited for until it is silent.

A plain write goes to its coordinator at once, if the client has had advice in the last 1.8 s and has nothing against that node. Any other write peeks first, and is coordinated by a node that has just answered.
With its peek, a versioned write is *announced* to that node, which makes its query meanwhile and stores nothing. If the same write then comes by the same call, that query serves it, since it began after the write did.
Either way a write takes four round trips and a flush. A write is sent to a second node if the first fails or seems dead. So is a versioned write if the first is only
late, though no more than about one in ten. If every replica in reach has refused or is away, the client turns to the other nodes. A write succeeds if any copy does, and is refused cleanly only if every copy was.

If one copy finds that another value has won the write's version, the write is stale whatever became of the rest. A higher version does not show who won, so it leaves a copy that is in doubt uncertain.

**A write is ranked before it leaves.** It names the epoch and [the era](../docs/protocol/epochs.md#resetting-a-register) that its peek found, and is refused in any other, so no late copy undoes a reset. If the peek finds no quorum, the client
first asks a node for the epoch and the newest tag, which is a write's first round by itself. A plain write also names its counter, which is above the floor, above every counter that
this client has given that register, and no lower than its clock. The coordinator stores it with that counter even if it finds a higher one. That is safe because the floor was found after the write
began, so the write outranks every record that was complete by then. And however long it is held up, it stays below the same client's later writes. The clock ranks it below other
clients' too, and has no part in the order of writes that were acknowledged. A floor that is ahead of the clock raises only its own register's counters,
unless the client has over 2,048 such registers with a write in doubt.

A plain write that leaves at once has no floor, so its rank is a *guess*: the last epoch in which the client saw the shard serve, and the next counter. So is one whose floor has a version,
since that record may yet be retracted. A guess is stored only if the coordinator's query finds that epoch and no counter as high. Otherwise nothing is stored, the client is given the floor, and it
sends the write again. A guess shares a round only with other guesses.
A coordinator refuses a counter above 2^63 unless it is the next one, so that no client can use them up.

**The copies of a plain write are one record.** The client gives each write a nonce, and the tag's writer is a keyed hash of that and the value. So a late copy is no more than a late store. Four rules keep that true:

- The client ranks a write anew only when every copy has been refused. One that is out or in doubt may have been read and replaced, and would take effect twice. So a guess that is turned down after a copy was lost ends uncertain.
- A guess that finds its own record as the newest is finished, since the copy that stored it was checked by a query. One that finds a higher record is turned down, since that may have been complete before the write began.
- A delete that finds its own tombstone is turned down too, since only the first copy saw whether there was a value.
- A rider's counter is below that of the write that it rides on, so its other copies change nothing. It is refused if that write finds its own record, which may have been complete before the rider began.

**A change without a version has one copy.** Its proposal is above its given counter, and it is built on no record whose counter is a second or more above that. The client is given the floor instead, and ranks it anew.
If it ends uncertain, the client's later writes of that register have counters that high. So a change that is held up is never applied on top of them.
A blind write is stored under no tag but its own. If it meets a promise and has not taken effect, the client is given the floor, and sends it again as a change.

A write whose peek finds its version or a higher one in force is answered from that record, and no copy is sent. So it cannot be left uncertain by a coordinator that dies.

## Advice

A quiet client hears from each node only every few seconds, so it cannot learn of a fault or an overload in time. The nodes learn for it.

**The heartbeat.** Every 25 ms a node *probes* the next live node in a ring, which sends back an *echo*. Both carry their sender's condition. If the echo is 100 ms late, the node
calls a roll, and everyone probes all their peers once. A peer that has owed an echo for 250 ms is silent. A node that is busy or not ready probes every peer each 100 ms, and at once when it gets worse.

**A node is busy when its queue stands.** That is CoDel's test (RFC 8289): even the least delay over 100 ms is above 5 ms. Two beats will do if it has lately been busy, and one if its load has doubled. A probe that spans a pause of its own process does not count. A stall drains, and an overload does not.
The delay is the longer of two: how long its clients' input waited, and how much longer than their best its probes took. Only the second can see a queue in its outgoing link.
Its *pressure* then rises at once, and eases over some seconds. It is a share and not a flag, or else all its clients would leave together, and come back together.
The replicas of a *hot* shard, which has most of their reads, rise together.

**A flood is not waited for.** A node whose load has doubled, and whose last probes are all unanswered, sheds the surge until an echo comes. Unless one shard drew the flood, it also says the same of each peer that has not answered since.

Ahead of a reply to the library, a node sends its *advice*, unless the client has it already. That gives each node's pressure, and says which are *away*: silent, cut off, rebuilding or stopping.
It also says how many clients the node has lately had, which sets [the pace of dials](#connecting).

| A node is | What follows |
|---|---|
| Away | Clients and coordinators ask it last, and clients put off dialling it |
| Busy | Its links to peers gather messages into fewer packets. For its share of reads, clients prefer other replicas. If those are no read quorum, and the shard is hot or the read would be shed, they *divert* it to a node with room, which coordinates it in [shared rounds](../docs/protocol.md#shared-rounds) |
| Behind a lasting queue of 25 ms, with a third more load than it has carried with ease | It asks that a share be *shed*. A client refuses such a request itself if it has no other way, since a refusal would cost a node as many packets as an answer. No write is shed until half of the reads are |

So a network that has merely slowed costs no request, unless requests are about to run out of time. A client keeps the advice of the node that it asked latest, and drops it after 1.8 s without a reply. A node that is cut off, or without its absent peers could write no shard and read half at most, says that it is away and speaks only of itself.

**A node may answer for itself.** The two ends of a cut call each other away. So when a coordinator is late or refuses, the client sounds the replicas that it calls away. One that has replied since any node last began to call it away,
and does not call itself so, is tried before a coordinator that has failed the client. One that has not replied, or is silent, *seems dead*. It gets no further copy of a write while a live node has one, since its silence would turn a clean refusal into doubt.

**Advice cannot bear on safety.** It chooses whom to ask, how long to wait, and whether to refuse a request of which nothing has been sent. The host could do all of that
by delaying or dropping packets. No quorum is counted differently, and a diverted read is an ordinary coordinated read. Wrong advice can only make a request slow, or make it fail.

## Connecting

A whole crowd loses a node, or starts, at one moment. So its clients dial at a pace that the nodes set, and a login costs a node little.

**The welcome.** A client logs in and sends `PAWL.DIRECT 4`. The node answers with a *welcome*, which has its own number, the plan's round trip, its advice, and the *map*: every shard's members and every node's address. Neighbouring shards with the same members share one entry.
A client that has a map already adds that map's digest to the command. If the node's map has the same digest, the node leaves it out.

**The check of logins.** A node answers a connection's peeks only once a quorum has answered some read that began after the login, because that quorum
[brings it every confirmed revocation](../docs/protocol/keys.md#revoking-a-password). Any client's read will do, so many logins share one. If there has been none by the first peek, the node makes one, and that peek waits for it.
The check lapses 3 s after the last such read began, and a revocation waits that out. A node that is being peeked at renews it each second, so only the first peeks after a quiet spell wait.
A client that gives no digest waits for such a read before its welcome, and so learns at once of a revocation or a halt. One that gives a digest is welcomed without it, so that welcome does not show that the node can reach a quorum.

**Covers.** A node's advice says how full of clients it is. A quiet client then keeps only a *cover*: [a set of nodes](../docs/clients.md#many-clients) through which it can reach every shard. No answer depends on which nodes those are.

- A shard's members are neighbours on a ring. From a random start, the client leaves out each node that no shard needs for a read quorum, which leaves two in five. With less room it takes every eighth node, if shards have eight members.
- It reviews its cover at random times, about once in a dial window and at least 5 s apart. It narrows by the median of the three nodes that it heard last, and asks three if it is idle. It widens only if all its nodes are well below the level at which it narrowed.
- A lost node stays in the cover, and the others coordinate meanwhile. The client makes sure at once of two nodes in two racks. It makes up its quorums at its next review, if its nodes are under 75% full.
- A connection that is no longer wanted is closed once no request waits for it.

**Dials.** A node asks for a *dial window* of 2 ms for each client, by the most that it has had in the last 10 to 20 s. It counts them in steps of 256, so a smaller crowd has no window.
A client goes by the longest window that any of its nodes asks for. For each node that it lacks, it draws a *turn* from that window, and dials then. Meanwhile it peeks at the replicas that it has, and if they are
no read quorum it asks a node to coordinate.

- A client whose working connections are all in one rack, or are fewer than three (two, with a cover), takes one turn early in each 100 ms.
- A client that is not quiet waits for no turn. Such clients are few, and would load the nodes that coordinated for them.
- A node that is away is not dialled, since it is dead or still loading. The advice may be wrong, so it is dialled all the same at the first turn after 10 s.
- A dial that fails is followed by a pause, which doubles up to a second, and then by a new turn.

## Epochs and the operator

At the first start, after a planned stop, and after a disaster, too few members remember the shard.
Only the operator can say what it holds. `init`, `stop`, `resume` and `salvage` are one procedure,
under a *ballot* that is higher than any before. Each order is signed and names one incarnation, so
it is worthless after a restart.

1. **Fence** every member that can be reached, and at least a write quorum. A fenced member does not
   store, confirm, witness or go on recovering.
2. **Gather.** When all have said that they are fenced, each replaces its state with the union of
   the *sources*, flushes it, and reports its digest. A notary passes on nothing that it gathers.
3. When all report one digest and one fingerprint, a stop records both. The other commands **vouch** for it, and the
   fenced members serve, with the ballot as their epoch.

A replica whose disk is full or failing is fenced, and is a source like any other, since it may have the last copy of a value.
But the third step does not wait for it, and counts only those that have gathered, which must be a write quorum. It recovers
later, as one that was out of reach does. If the rest are no write quorum to begin with, nobody is fenced.
Any other member that is slow to gather is left behind in the same way, a second or two after a write quorum has done so.
A member puts off a source whose page is slow, as a recovery does, or that has had its turn. The first turn is 0.4 s, and each departure doubles it.
The member comes back to every source, so the union is the same. A source that holds just what it has by then costs it a single page.

A member is left out from the first step if it is still reading its disk, or if the others cannot reach it and would have to copy from it, provided that the rest will do. If a link is cut later, the command begins again under a new ballot.
That is safe because the operator might as well have failed to reach that member. A salvage differs, since its assumption is about the disks that it has shown. It waits for every replica to read its disk, unless that says that its disk hangs, and shows such a disk as left out. It makes no second attempt without a new report and a new yes.
It does without a member that is cut off only if that holds nothing, or has the digest of a replica that stays and lacks no value. The union is then the same. Otherwise it does not begin.

A link can pass heartbeats and lose pages. So a member reports a source whose last page did not arrive, and every command but a salvage counts that link as cut. If a write quorum needs that source, it stays as a member and copies from the others.
They must be a read quorum that remembers, or in a resume have a disk that matches, so that is as safe as if it had restarted. A command does this to one member at most.

A source that has fallen behind must be listed by every member, all through its one link. So if the sources differ, and no write quorum has gathered after a second or two, the command begins again. It does that only once.
From then on, if a write quorum of the fenced members agree, it leaves out the sources that differ from them, provided that the rest meet every condition below by themselves.
That is safe for the same reason. Time only decides who takes part, and a member that is left out gathers nothing, so it forgets nothing. A salvage never does this.
If a disk then fails, and those that were kept are no write quorum without it, the command begins again, and chooses anew.

A member must hear from every source that it is given, so a resume gives it only one. Each disk that matches the stop and lacks no value gathers from itself. The other members copy from the first such disk, but each further one serves one of them, if a write quorum can do without that one.
That is safe because any of those disks could have been the source of all, and every member must still end with the recorded digest and fingerprint.

| Command | Sources |
|---|---|
| `init` | None. It is refused if the operator has ever vouched, or if any member has data |
| `stop` | The replicas that still remember the last epoch that was vouched for: a read quorum. Failing that, a read quorum of notaries that remember it |
| `resume` | For each member, one replica whose disk has the recorded digest and fingerprint, or all such if each lacks some value. After a stop that was cut short, as for `stop` |
| `salvage` | Every fenced member, even if a disk matches a stop. A stop proves what the shard held, and not that the salvage before it was right |

**The old epoch ends.** Gathering is the confirm round over again: it shows an instant when a write
quorum was fenced. The members that are left are no quorum of either kind, so they can neither serve
nor bring anyone back into the old epoch. They recover when they see a read quorum in a newer one. A
member whose fence has been forgotten does the same after five seconds, if a read quorum serves. If its clock goes back, they count from then.
Either gives up its memory, so it does not go by reports, which may be from before its fence. It asks, and a read quorum must answer as witnesses.

**The new epoch starts with every complete write.** A stop's sources include a holder of each. A notary keeps what it held apart from what it gathers, and offers only that, so it still remembers after a command that was cut short. A
resume reproduces the stop's digest. A salvage within the static bound reads a true disk of each.
A write quorum has that state before anyone serves it, and those are its holders.

**A disk is believed by its fingerprint.** A digest is an XOR of one keyed hash for each register, so among any 129 changes to it some cancel. A fingerprint is a hash, under a second key, of an independent XOR
that never leaves its replica. Until two of those XORs collide, fingerprints are independent random numbers, so they tell the host nothing, and each disk that it tries has one chance in 2^128. Recovery compares ranges in the same way.
A stop that release 0.2 recorded has no fingerprint, and is resumed by its digest alone.
What rests on digests alone is sound while the host sees none.

**A vouch is never repeated.** The operator's ledger records it, and forgets the stop's digest,
before it is sent. A retry can only send the same order again. Without this, a host could hide the
outcome, let writes through, put the old disks back, and have the retry erase those writes.

**A resume leaves no earlier order in force.** An order may arrive at any time, long after its command has ended. A member that serves refuses a fence unless its ballot is above both its epoch and the last ballot that it has *confirmed*.
A resume that opens an epoch outranks every earlier ballot. One that finds the shard open has its members confirm the ledger's last ballot, and ends only once a write quorum has. No fence names a later incarnation of those, so they go on serving.
A fence may still reach one of the rest, which then recovers as if it had restarted. If the fences come first, the resume finds the shard frozen and opens an epoch.

A stop's order to exit names the process, and each shard's last ballot. A node ignores it if any report that it has, its own or a peer's, shows a higher one. A node that has agreed to exit obeys nothing more.
So a node either takes part in a later command or exits, and never both.

Every other order is bound to what it was given for. A gathering and a vouch count only for a member that is still fenced under their ballot, which it never is again once it has left. An order to confirm or to copy names its membership,
and a readmission names its epoch and the roll that was reported. A manifest or a list of users is in force from when it is saved, and yields to a higher serial. A clearing that begins late holds up no request.

**What a vouch did not see cannot replace a later write,** even past the static bound, because a tag
begins with its epoch. It can still turn up in a later salvage if the register has not been written
since, like any write whose outcome was uncertain. A salvage therefore *lifts* into its own ballot
the versioned records that it keeps, if they are older than the last epoch that was vouched for.
Otherwise one that it had revived could lose, next time, to a lower version from an epoch in between.

**A salvage that is not vouched for changes no ranking.** A lifted record remembers its epoch, and
the ledger lists the salvages that gathered but never vouched. Every later fence names them, and
each replica puts their records back before it offers anything. Nobody can have read those records,
since no replica served in those ballots.

**A lift buries no higher version.** A salvage whose union has lifted records looks at its sources once more. A lifted record yields to a *rival*: a record with a higher version, which would have
outranked it but for all its lifts. So a record that is lifted again also remembers the epoch in which it was written. Of several rivals, the highest tag wins, and is lifted into the same epoch.
Another mistake may have lifted that one, so the salvage looks again until it finds none. Versions rise with each look, so that ends, and its outcome has no rival, so members that copy it from a source that has finished come to the same.
Until then no member logs a lower version over its own, or a salvage that was cut short would destroy the rival. Within the bound a rival is an uncertain write of a higher version, which may take effect at any time.
The record that a reset replaced is no rival of the reset's, since its tag was lower than the reset's has ever been. So the disks of a salvage that was made from old ones do not outrank the right disks in the next.
The ledger keeps the last reset of each key, up to 2 MiB for a shard, and every salvage adds those records under their own tags before it lifts. So no salvage lifts a version that was reset, and no later write is replaced.
A summary does not show a lift, so a tombstone with a version is always copied whole.
A disk that release 0.2 wrote names only a record's last lift. A member that lacks the first epoch may miss a rival that another finds.
Their digests then differ and nothing is vouched for, and the next salvage finds the rival on that other's disk.

**A salvage does not replace the winner that a vouch chose.** A vouch may put in force a [change](../docs/protocol/conditional-writes.md) that was never complete, while a higher one that did not see it lies on a disk that was away.
So a salvage first takes the union of the sources that have served in the latest epoch in sight, as their memories or their disks' stamps show. A gathering that may be vouched for is not finished until the disk names its ballot, and each fence says which ballot was last vouched for. So a disk counts even if that vouch never reached it. From the others it takes only higher versions, records of that epoch or a later one, and blind writes, which any uncertain write could have left.
A change's writer ends in a fixed 32 bits, which tell it from a blind write. After a salvage on the wrong disks, the changes that are passed over may be acknowledged ones, so `salvage --redo` takes them all.

**A salvage uses the disks that it showed.** It does not deliver an earlier command's vouch to a shard that is halted. It fences those who wait for that, which is as if they had restarted.

Past the static bound, a salvage that reaches its vouch may lose acknowledged writes, and a version
may go back. It may also lose the winner of a contest, and serve the attempt that lost. [No check could notice that](bug-mistaken-salvage-outranks.md#what-cannot-be-mended).

### Resetting a register

A version never goes down within an epoch, so a *reset* opens a new one. It fences and gathers as a
stop does, which shows that the old epoch has ended. Under a second ballot it gathers again, adds the
operator's record with that ballot as its epoch, and vouches. The record then outranks any version
from before, in a later salvage too. Its orders cannot be replayed, for the same reasons as any others.

**A reset that is cut short takes effect with the next vouch, or never.** The ledger has its record before any member does, and by then the old epoch has ended. Every later gathering adds that
record under its own ballot, until a vouch spends it. So the shard answers nothing between the first trace of a reset and its taking effect, and every earlier trace ranks below the one that did.
A stop ends in no vouch, and a gathering adds one record, so `stop` and a reset of another register are refused meanwhile.
A stopped shard must be resumed before it is reset.

A versioned write is safe to repeat only because versions rise. So a copy of one that arrives after a reset takes
effect if its version is the higher, even if another copy was answered long before. So every copy names an epoch.
The library [does that itself](../docs/protocol/late-writes.md#reads-and-versioned-writes).

**A reset opens an era, and so does a salvage.** Each vouch names an *era*, and so does each write. A shard begins in era 1. After that, an era is the ballot of the vouch that put a reset in force, or of a salvage, whose disks may have a reset that the ledger does not know of.
A ledger that does not know the present era opens one too. Every other vouch keeps the era. A member that recovers takes it from the reports of those that serve in its epoch.

**A connection writes only in the era that it began in.** A stock client's command is only known to be younger than its connection. So a node or proxy takes its write only in an era that it knew by the end of the connection's first second.
That era had opened before the client could give up on any write, so a reset that follows a timeout opens another. Every server knows era 1, and a node also knows those that it saved before it was restarted. A file that is old or forged can only have writes refused.
The write names the latest epoch that the server has seen in that era. The connection is dated from the first answer to its handshake, before which the client can send nothing. No reply renews the
connection's era, since more of a held pipeline may follow any reply. It is [closed instead](../docs/clients.md#a-write-that-is-held-up).

A resume need not end a connection. It puts no version back, so a held write does no more after one than it could have done in the epoch before.

A second `init`, or a restore on nodes whose clocks have gone back, may take a shard back to a lower epoch than a server has seen. A node then goes back with any member that reports a lower epoch than it did itself, and a proxy with a quorum's floor.
Where the write or the quorum does not know its era, the epoch's number decides alone, and a change of that ends the connection. An epoch that was vouched for without an era gives its number to the era that follows from it.

A member that was serving when it was fenced does not call its shard halted until it has had no order for 1.8 s. So requests wait for a reset, and fail only if it takes longer than they can, as it may when a member goes silent under it. A write that has been stored and not yet confirmed is left uncertain.

### Copies of the operator's folder

A backup or a colleague's laptop is a second copy of the ledger, the manifest and the list of users. These rules keep all copies to one history.

**No number is issued twice.** A ballot or a serial is the command's *date* in milliseconds, followed by 21 random bits, and is above the last of its kind. A membership's number is the serial of the manifest that brought it.
Only `init` counts from 1. A command is refused if its clock is over 30 minutes ahead of most of the nodes, or behind most of them. Its date is that clock, unless a rule below moves it ahead.

**A serial has the time in it only if the folder is known to be current.** That is when a read quorum of every shard serves, since those members have every membership that a move has relied on. Otherwise the serial rises only just above the last signature that the folder or a node knows of, so an old copy that sees only rolled-back nodes outranks nothing that it has missed.

**A restore begins a history.** Nothing tells a restore from a power cut. So a `resume` or a `salvage` that finds no shard serving first signs the list of users and the manifest again, with a new *history* number and new numbers for all memberships.
It waits to do so until a read quorum of every shard answers. A node that returns takes up both. Its replicas begin again if that takes back a move, and a node that the manifest lacks is shut out. With leases, such a salvage also begins a generation if no process in sight has been admitted.

**A history is dated 30 minutes ahead of the median of the nodes' clocks.** No earlier command had so late a date, or it would have been refused. So its ballots, serials and generation outrank those of every lost history, whatever either operator's clock said.
An earlier restore is outranked too, since the nodes' clocks have run on. That is the assumption: if most have been set back to before a lost `resume` or `salvage`, its history wins. The operator's clock refuses this once that command is an hour old.

**A salvage drops the records of other histories.** The ledger keeps the gaps between the epochs that it has vouched for, and a salvage's fence has each member erase its records of those. The gaps that all shards share go into the manifest, for the other copies.
A write that followed a backup within the backup's own epoch is in no gap, and may turn up like any that a vouch did not see.

**One copy gives commands at a time.** A command claims a *turn* from every node with each poll. A node grants it to one copy until that copy's connections close, or are silent for 10 s. A command begins only if no node refuses it, and ends if half of those that answer do.
Orders need a write quorum, and signing needs a read quorum of every shard, so those always meet. The list of users has a turn of its own. A serial bears the time of the last poll, so what a paused command signs ranks below what the next holder signs.
Their clocks may differ, so each claim carries that time. A node tells the next holder the latest, and that one dates its own polls from there, up to 30 minutes ahead of the nodes.

**A signature's date is announced first.** A command polls with that date before it signs, and the next holder signs above it, even while shards are halted. So a manifest that was saved and never sent cannot take back a later one.
This lifts no old copy over what it has missed: a node that knows the date was sent the signer's manifest first. A node that restarts forgets both dates.

**An old ledger gives no order.** The ledger is saved before its orders leave. So it is old if the manifest has a later history, or if a member remembers a later epoch, has obeyed a higher ballot, or holds a record of a later epoch that the ledger cannot account for.
Every step checks that first, and one shard speaks for all. A command needs a write quorum, even to say that a stop is on record, and that meets the write quorum of any later epoch.
A copy that was made during a salvage or a reset accounts for records under that ballot, but not for a client's. So a member that does not serve also reports the highest epoch that a client wrote in.

**A copy that is behind learns from the nodes.** It saves any newer manifest and list of users. If every shard has a read quorum serving, its ledger takes up their epochs, eras and ballots. Otherwise that takes the operator's word, since the newest copy may have a stop on record.
A ledger that takes up a later epoch forgets its stop and any reset that was cut short. If the era has changed it also forgets its past resets, and takes the gaps from the manifest. Its numbers never go back.

## Leases

So far a restart has ended the life before it. A host breaks that if it replaces a node that is only cut off. So by default each process needs a *lease* from a majority of the cluster's *voters*, and the shards run unchanged above that.
The manifest lists up to 21 voters, taken from each rack in turn. A node that is only a notary has two votes, and of three or more racks none has half. The code is in [`lease/`](../enclave/core/src/cell/process).

Each process is a numbered *life* of its node, and keeps a *roll* in memory of the highest life of every node that it has heard of.
A life's number begins with that of the *electorate* under which it was announced, which rises with each step of rules 7 and 8.

1. **Probes and echoes merge rolls.** Every 0.5 s a process probes a majority of the voters, and the rest if those are 0.1 s late. Each side sends only the entries that the other lacks. A life that learns of a later one starts afresh.
2. **An echo is a vote** if its sender has been admitted, is the latest on the receiver's roll, and has no newer list of voters. Voting needs no lease, so leases come back after an outage of any length.
3. **A lease holds** while a majority, counting the process itself, has answered probes that were *sent* in the last 2 s.
4. **A new life is admitted** by a majority without its own vote. It votes at once, and *opens* 2.25 s after its first lease arrives. That outlasts any earlier lease if each clock's rate is within 5%. It does not ask while the voters hear another life of its node, unless it is the one that they reach at the node's address.
5. **Without a lease a process answers no request, counts no reply, is no witness and obeys no order.** It keeps its memory. It reads `CLOCK_BOOTTIME` after its input has arrived. Before it opens, a recovery only fetches ahead, and asks its witnesses again afterwards.
6. **A process turns away a sender that is not the latest on its roll.** A direct client has no roll, so each peek names the latest process of each replica, and replies count together only if they agree on their senders. This catches a life whose clock stood still, and any store that a replaced life had sent.
7. **Voters change in two steps.** The first manifest needs majorities of both lists. Under it the operator collects the rolls of an old majority, and every later manifest carries their merge.
8. **Without a majority, the operator admits one.** If no shard has an open epoch, `init` and `resume` begin a new *generation*, which ends every earlier life and assumes nothing. Otherwise `readmit` or `salvage` takes the operator's word that no node runs twice, and that no running process has been replaced. Those that it admits have heard from no majority, so each takes the lowest number of the new electorate. That is above any life that an absent voter knows, and below its own successors.

**No earlier life acts once a later one has opened.** Majorities meet. So any majority that votes after an admission includes a node that took part in it, either as the same life or as a later one that took over the rolls of a majority.
The earlier life therefore learns of its successor instead of renewing, and the lease that it had ends before the successor opens. Rule 5 only drops messages, which the protocol expects. So unless a node runs twice, no answer depends on a clock.

Fewer than seven nodes cannot keep a majority through three restarts. On separate hosts they are clone-safe by default. On loopback, and with `--trust-single-copies`, there is no defence.

## Clones

A *clone-safe* shard needs no lease, and does not assume that a restart ends the life before it. It has a price that no design avoids without a clock: if a shard healed after a whole
read quorum had restarted, their earlier lives might still be answering somebody. So it heals by itself only while a **write quorum** stays up.

Each life of a member has a number, above any that a read quorum has told it of, and a random tie-break. The number is at least the time by its clock, so that it seldom ranks below a life that nobody told it of. Any order would be safe. Each member keeps a *roll* in memory, of the highest life of every member that it has heard of.
The operator's vouch gives an epoch its first roll. An epoch that was opened without one has none, and pays nothing.

1. **Every reply carries its sender's roll. Replies are a quorum only if none of them knows a later life of another.** That holds for reads, peeks, writes, admitters and witnesses, and is
   [one function](../enclave/core/src/cell/crash_vector.rs). The operator compares digests of rolls instead, which members bring to agree in the background.
2. **A new life is admitted first.** A write quorum of serving members, not counting its own node, must have put it on their rolls.
3. **Then it recovers,** from witnesses that have it on their rolls. It takes over what theirs say, and only then serves or admits another.
4. **A life that hears of a later one stops serving.** That one may have died unadmitted, so it begins again under a higher number. It first pauses for one to four seconds, so that two live copies do not just duel.
   This counts toward the bounds as a restart does.

**No earlier life is in a quorum once a later one serves.** Suppose that one is, and of the later lives that this quorum passes over, take the first to be admitted. Its admitters were a write quorum of the
other members, so one of them is a member of this quorum. That admitter was serving already, so the quorum does not pass over it. It has that very life, or a later one, which took over its roll
from admitters and witnesses of its own. Either way it knows better. So [the argument above](../docs/protocol.md#why-this-is-safe) holds, with *outlived* in place of *restarted*.

**A fence needs a write quorum with one roll,** and its sources have that roll too. A fence around a life that was never admitted would not stop the life before it. A salvage cannot check this, and assumes that no clone is running.
A member keeps its fence until a write quorum serves without it, since it could not be admitted before that. `pawl resume` ends such a fence.

**Only a life that has copied, or has a sponsor, crosses to a new side.** A move gives the shard other quorums, in which two earlier lives might be a read quorum by themselves. So a member of the new side that has neither copied nor been admitted under Joint stops
serving at the handover. No life can copy once it has been outlived. The operator counts only members with one roll, and hands over only if those that carry on are a write quorum.
What counts is that a read quorum, asked after the order to copy, knew no later life. So a member also asks one for its rolls alone, and crosses on that if its disk is full.
A fenced member copies nothing, so it always begins again when it crosses, and loses both its memory and its claim to a vouch. A life of an epoch without rolls would cross freely,
so `pawl resume --clone-safe` first sees that none is left: every node must answer, and no member may serve or wait for an earlier vouch.

**A life that was away for the copy keeps its memory.** If it was serving, it asks for the roll of a *sponsor*: a member of the new side that serves in its epoch, under its membership. It answers nobody meanwhile, and reports that it is recovering.
If that roll has a later life of it, it begins again. Otherwise it takes the roll over and serves, however many moves it has missed. A life that was recovering just begins again.
It reports that it is stranded only if it sees every other member, and none can sponsor it. Until then the shard may come back by itself, and has not halted.

Call a life *informed* if its roll has every life that was admitted without a write quorum of the present side. No more are admitted in that way once Joint is complete, so a life that is informed stays so, even if it is outlived.
One that copied is informed by the old side's read quorum, one that was admitted by both sides is informed by the old side's admitters, and one that recovers on the new side is informed by its witnesses. A sponsor is one of these, or has had a sponsor itself, so the life that takes over its roll is informed too.
An informed life has stopped if it was outlived before the move, and the argument above covers any later life that the new side admits.
Two kinds of life serve without being informed, and so sponsor nobody. One is a leaver. The other has skipped five memberships or more and finds its side unchanged, since the shard may have left and come back.
A read quorum of the second kind cannot agree, because a complete membership ends those before it.

The copiers are a write quorum of the new side. So any read quorum of members that have not restarted includes a copier, which can sponsor the rest unless it too has since missed several steps. Otherwise a member that was only paused or cut off does not count as restarted.

**Past the bound,** a shard reads for as long as a read quorum serves. A new life waits, and reports that once a read quorum has enrolled it. `pawl readmit` then gives the operator's word that no other life of that
node is running, in place of the rest of its admitters. Whoever admits a life of that node later meets the read quorum, and so knows of this one. The ledger passes it on to those that are readmitted in their turn.
None of that needs the shard to have stopped writing, so the command also lets in a life that cut links keep from a write quorum.
The order also lists those that were readmitted before it, and takes effect only if the new life had heard of them all when it reported. Otherwise its enrollers might be lives that have been replaced.
Recovery is as always, so nothing is lost. With no read quorum left, the shard is halted.

## The end of a revocation

Members finish any record that they find unsettled, and may not drop one, since it may be complete. So a write that a password began can outlast [its revocation](../docs/protocol/keys.md#revoking-a-password).
The command does not try to stop such a write. It waits until there is none, by asking every node for a *clearing*:

1. Each event loop sends a *mark* on each of its links to other nodes, and waits until that is answered or the link has closed. All that the other end sent before its answer has then been handled. A link whose handshake was under way is dropped. So is one that owes a mark and has been silent for 2.8 s, like any link that owes a reply.
2. The loop then waits until every task that it has has ended, reads included. It drops the frames that still wait for a dial.
3. When all loops have done so, the node notes the records that its members hold unsettled, and waits until each is settled or outranked by one that is. The sweep for abandoned writes sees to that.

The command first finds every node running with the new list, and every member serving. It asks for a clearing everywhere, and when all have ended, for a second. Last it finds the same members serving, as the same incarnations and in the same epochs.

**Afterwards every record of the old password is complete, outranked by one that is, or gone for good.** When the first clearings have ended, no write of that password is under way, since the list turned away those that had stored nothing.
Nothing that an earlier life of any node has sent can arrive (with [leases](../docs/protocol.md#cells), even if it still runs), and no task that heard from one is left. So the record is gone unless a present member holds it, or a frame that has already left is bringing it to one. A disk does not count, since recovery keeps only what a witness names.
The second clearing's marks come behind those frames. So the first of the present members to hold the record has it by the third step of its second clearing, and waits for it there.

**In a clone-safe shard an earlier life may still run, and hold such a record.** A store does not show which life sent it, but a page does. So a member refuses the store of a revoked password's record, unless it has settled that record or a higher one, or holds the same write unsettled under any tag. It copies from the sender instead, which [its roll](../docs/protocol.md#cells) allows only from the latest life.
The command also finds that each shard's members have one roll. With `--trust-single-copies` there is no such defence.

A clearing gives no order and holds up no request. All that it can do is drop a few frames, as the network may. A write that cannot be finished, or a link that goes on bringing frames but no answer to its mark, only makes the command fail.

### A salvage after a revocation

A record that is gone for good may still be on an old disk, where a salvage would find it. So each record names the password that wrote it, outside its tag. The node that checks the login sets that, whatever the client has sent.

No true disk has such a record, and a salvage assumes that a read quorum of the disks is true. So before it fences anything, the command [lists](../tools/operator-core/src/revival.rs) each record for which all of this holds:

- A revoked password wrote it.
- The replicas that lack it or are left out are a read quorum, and some copy in sight lacks it.
- No member that remembers the shard has it.
- No copy has a record that outranks it, both with and without their lifts.

An acknowledged write is on a write quorum, which meets every read quorum. So if all the disks are true and in sight, none is listed. If every disk in sight is old and has the same dropped record, nothing shows it.
The command compares fingerprints first, and reads keys only from the buckets that differ. Each reply names the member's incarnation, and the salvage uses only those.

## Why a confirmed revocation lasts

Call the nodes that answered both rounds the *holders*. At the instant when the second round began, all were running and
had the new list. It does not matter whether their replicas and notaries were serving, recovering or fenced, because the
list belongs to the process, and a process never goes back to an older one.

**A node's list travels ahead of its replies.** Every link begins with an exchange of lists. A node that learns a newer
one sends it on the links that are already open, before it answers any further request on them.

**After that instant, a holder has the list whenever one of its replicas or notaries serves.** Suppose not, and take the
first that serves without it. It must have restarted since the instant, and there are only two ways back into service:

- It recovered from a read quorum of the other members, be they replicas or notaries. Every read quorum meets every write
  quorum, so one of those witnesses is a holder. It was serving and so had the list, and sent it ahead of the records.
- The operator vouched for it, in an `init`, a `resume` or a `salvage`. That order names the new incarnation, so it was
  made after the instant. The operator reads its list and its manifest afresh and sends them ahead of such orders, even
  in a command that began before the revocation.

Either way it has the list, which is a contradiction. No step relies on a saved list. So the argument also covers a node
that is a notary only: it has no state folder, and at every start goes back to the list that it was installed with.
When a shard moves, a write quorum of its new side copies a read quorum of the old. Those members learn the list on the way, and
become the holders.

**Every request meets a holder,** since it needs a read quorum of serving members at the least. So the node that
coordinates it has the list by the time that it has a quorum. A read's login is checked again before it is answered, and a
new list turns away, with `TRYAGAIN`, every write that has stored nothing yet. Both hold for each request in a [shared round](../docs/protocol.md#shared-rounds).

**A peek asks no quorum.** So a node answers no [peek](../docs/protocol/late-writes.md#reads-and-versioned-writes) of a new connection until a quorum has answered
a read that began after its login, and it then checks the login again. It does not matter whose read that was, or of which shard: its quorum had a holder, and the list belongs to the whole process.
The node numbers its logins, and a read counts only for those from before it began, so no clock is involved. If the read fails, the peek is refused.

That leaves a connection which was opened before the revocation, to a node that has been cut off since, perhaps in a way that
it does not notice. So the check is only a *lease*: a node answers no peek unless a quorum has answered a read that began in the last 3 s.
The command waits that long after its second round. Any such read then began after the instant, and has brought the list.

This is the one rule that rests on a clock, and a revocation that has succeeded needs it only for a retired node or a second copy. A host that slows the node's clock can keep the lease alive, and that connection can then read
what the node's own replicas hold, which includes no write that began after the revocation. No node that answers alone can do better
without a trusted clock. [The journal](bug-revoked-password-peeks.md) says why.
