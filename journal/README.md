# Journal

One page for each decision or finding: the problem, the options, the numbers and the wrong guesses.
A page tells what was known when it was written. [The documents](../docs) tell what is true now.

## The protocol

- [etcd under rollback](etcd-rollback.md): an ordinary store does serve the retired key.
- [Quorum sizes](quorum-sizes.md): a write quorum of four against one of three.
- [The confirm round](confirm-round.md): we built crash vectors too, and why they were dropped.
- [Writes that an outage catches](caught-writes.md): why hot registers blocked, and the two rules that free most of them.
- [Epochs](epochs.md): one procedure for init, stop, resume and salvage.
- [Quorums by rack, and notaries](notaries.md): writing through a rack outage, and healing when every replica restarts.
- [Moves and resets](moves.md): where they depart from the design, and the seven faults that a hostile reading found.
- [What the operator's commands go by](last-copies.md): who holds what and who reaches whom, in place of the members' states.
- [A log of epochs](epoch-log.md): facts in place of conclusions, and the salvage bugs that this mended.
- [One history](one-history.md): numbers that no copy of the operator's folder repeats, and commands that take turns.
- [Lasting revocations](lasting-revocations.md): how one outlasts a restore, a second operator and a salvage.
- [Leases](leases.md): one life of a node at a time, what failed, and what it costs.
- [Cells and the operator](cells-and-the-operator.md): the quorums of each setting, readmission by cell, and the upgrade.
- [Early checks](early-checks.md): a check in the read's own packets, how checks are paced, and slow voters.
- [Testing cells](testing-cells.md): requests that a replacement overtakes, and the three holes that were found.
- [Late and rival steps](late-and-rival-steps.md): a readmission that the host holds back, and two operators who give different cells one number.
- [Planning cells](planning-cells.md): dealing nodes, splits and merges, and the default for five or six nodes.
- [Spares](spares.md): giving a dead node's number to another machine, and what orders rival replacements.
- [Testing spares](testing-spares.md): replacements, rollbacks and rival operators under load, and a minority that outranked the rest.
- [What the fixes since 0.4.1 cost](cost-of-the-fixes.md).
- [Where the time goes](where-the-time-goes.md) in the main job at full size.
- [Leases without clocks](leases-without-clocks.md): why every answer waits for the voters, and what that costs.
- [Cells](cells.md): what replaced leases, and what became of their other jobs.
- [One winner for each version](changes.md): promises, their limit, and what an outbid change does.
- [Sending a plain write again](plain-write-copies.md): why its copies were one record, before offers.
- [Offers](offers.md): one rule against late writes, with no clock in it.
- [Inert bare tags](inert-bare-tags.md): why the record stays and the search for its value went.
- [The dates of restores](dates-of-restores.md): outranking a lost history when an operator's clock is wrong.
- [Receipts and histories](receipts-and-histories.md): a restore is asked for, and no clock ranks two histories.
- [Tombstones](tombstones.md): giving back the memory of deleted keys, and what a salvage must then know.
- [Watches](watches.md): how a watch knows that nothing has changed, and what a million cost.
- [The protocol's corner cases](protocol-corner-cases.md): the longer arguments and timing details behind the rules.
- [Dividing the protocol's page](protocol-pages.md): a third of the length on the main page, and more words in all.
- [Disks that a salvage lacked](lacked-disks.md).
- [Every plain write reserves its proposal](reserve-every-write.md).
- [A link counts only once what it announced has been taken](taking-announcements.md).

## The server

- [Baseline](baseline.md): the first measurements, against which later changes are judged.
- [Earlier benchmarks](earlier-benchmarks.md): release 0.1.0 beside Redis Cluster and etcd.
- [Threads](threads.md): where the CPU went, and why more workers made reads slower.
- [Less work for each request](less-work.md): fewer messages and lookups, who runs the write loop, and the floor that is left.
- [One loop](one-loop.md): why the write loops went, where a hot key is coordinated, how reads go first, and the engine that the simulator drives.
- [Busy loops](busy-loops.md): why busy workers poll, what pacing packets did not gain, and where the rest of a read's time goes.
- [The slowest reads](read-tail.md): why the log and checkpoints run between workers' turns, and what quicker hedges did not gain.
- [Huge pages](huge-pages.md): why reads stalled for milliseconds whenever a node grew.
- [Read routing](read-routing.md): which second replica a read asks, and how long it waits.
- [Reading in one round trip](direct-reads.md): the client library's choices, and two ways in which a hedged write went wrong.
- [Reading through one node](one-node-reads.md): why peeks went, and where they were better.
- [One limit for an overloaded node](one-limit.md): what replaced the rules that were built for peeks, and what each step gained.
- [A lost cell and the clients](lost-cell-and-clients.md): why its nodes kept clients from the other cells.
- [Guessed epochs](guessed-epochs.md): which versioned writes take four round trips again, and why not all.
- [Many quiet clients](quiet-clients.md): how the library fed the congestion that it met, and how it now tells that from a dead node.
- [A hot merchant, and too much load](hot-keys.md): sharing rounds, busy nodes that looked dead, and replies that came too late.
- [Too many writes](too-many-writes.md): how an overload wasted nearly every write, and what a coordinator now holds back.
- [Advice and shared rounds](advice.md): how our own hedges made a hot merchant an overload, and the controllers that we tried.
- [Timing constants](timing-constants.md): every constant, detector and controller on the read and write paths, before and after advice.
- [A zone's return, and a deploy](returns.md): what a login really cost, and who sets the pace of dials.
- [The narrowed crowd, with advice and shared rounds](crowd-runs.md): every run against the targets for overloads, outages, deploys and logins, and where the load itself was late.
- [A cheaper write, and cores that sleep](cheaper-writes.md): what each packet was, three savings that lost, and a disk that was written twice.
- [How near a read is to what the machine allows](roofline.md): the floor in packets, system calls and CPU, and what each mechanism for a crowd gains by itself.
- [Storage](storage.md): one sealed log for each node, and what a flush costs.
- [A run whose start could not read every file](provisional-runs.md): its entries count only after a commit.
- [Empty disks](empty-disks.md): what sets the time to refill a rack, and how to need less of it.
- [Hardening](hardening.md): overload, floods, clients that hold on, and fuzzing.
- [A program that is only the node](node-binary.md): what left the enclave, what stayed, and the random numbers that we could not reach.
- [Commands on large or starved nodes](commands-on-large-nodes.md): tables that are shared and not copied, and waits counted in time.
- [Checkpoints](checkpoints.md): one for each shard, what loading and flushing cost, and how a small disk wedged.
- [The packed table](packed-table.md): records in pages, their size against the allocator, and what loading lost.
- [Covers](covers.md): fewer connections for a quiet client.
- [What a quiet proxy spends](proxy-wakings.md).
- [The transfer](transfer.md): a tree of fingerprints, the bytes that it moves, and what is not measured.
- [Sending only changes of status](status-changes.md): what an idle cluster costs.
- [What a request costs](request-cost.md): the rooflines, several write loops, and each change's gain.
- [Batches of writes](write-batches.md): a quarter less CPU for a write, where the rest goes, which messages are needed, and the limit that a promise rests on.
- [Where a flood waits](where-a-flood-waits.md): a longer pace, and a client's window that was not kept.
- [Large recoveries](large-recoveries.md): why reads failed, how loading and copying got faster, and each target for 32 million registers a node.
- [The page window](page-window.md): why a zone's return and a move failed reads, and how recovery now shares a link.
- [A saturated crowd](saturated-crowd.md): why it collapsed, and the rules that keep it served.
- [Checkpoints and the tail](checkpoint-tail.md): where requests waited, and slowing writers that outrun the disk.
- [The bytes of a copy](bytes-of-a-copy.md): where a register's memory goes.
- [What `--yes` agrees to in a salvage](consent-to-a-salvage.md): only to leave out the nodes that are off.
- [The keeper](keeper.md): what dates a disk, when a node counts as dead, and how a person's command goes first.
- [Two histories](two-histories.md): why a redo leaves a key `LOST` in place of merging, and which disks are kept for it.
- [Large salvages](large-salvages.md): when a salvage need rewrite nothing.
- [Writes in doubt](writes-in-doubt.md): telling racing writes their outcome after a restart or a move.
- [Floods at full size](floods-at-full-size.md): floods, a zone's return and deploys in the whole crowd, and a proxy's CPU.
- [Earlier figures of the crowd](crowd-figures.md): floods, outages and deploys on real nodes, one run of each.
- [A stated round trip](stated-round-trip.md): giving requests more time between distant sites.
- [What a close calls off, and when the server looks](closes-and-half-closes.md).
- [Bounding memory under an overload](memory-under-overload.md).
- [The reordered pipelines that are left](reordered-pipelines.md).
- [Time to store](time-to-store.md).

## Using and running it

- [The client protocol](client-protocol.md): why Redis's, and what stock clients taught us.
- [The proxy](proxy.md): what it adds to a read, and what moving the commands to the library showed.
- [Stock clients and failed nodes](stock-clients.md): a cheap heartbeat, what makes each library leave a node, and a map for each client.
- [Identity and placement](identity-and-placement.md): pinned keys for peers, certificates for clients, shards over racks.
- [Whom a client trusts](client-trust.md): how the host could pose as a node, and the settings that stop it.
- [The operator's commands](operator.md): the choices around the procedure.
- [Revoking a password](revocation.md): one survey proved nothing, and where else we looked for that mistake.
- [Monitoring](monitoring.md): counting without slowing the requests.
- [Naming a slow node and a hot key](slow-reads.md): what to time when hedges hide the fault, and what that costs.
- [Separate machines](separate-machines.md): what showed only once the nodes had a real network between them, and every earlier set of runs there.
- [Adopting manifests](adopting-manifests.md): changing a running node's shards without slowing its reads, which at first it did.
- [Planning moves](planning-moves.md): choosing where shards go, and spacing notaries when no rack is named.
- [A second copy of a node](clones.md): the choices behind clone-safe clusters, the faults on the way, and what they cost.
- [Hashes and conditions](hash-commands.md): their replies, limits and form in an export.
- [Shared connections](shared-connections.md): commands wait for their own keys alone.
- [Unknown clients](unknown-clients.md): replies that any library can take, and scans of the whole cluster.
- [A slot map with one primary, and a tab for every client](one-primary.md): two fixes for cluster clients that were not kept.
- [Hosts files](hosts-files.md): which slips can be refused, and which cannot.
- [Whole exports](whole-exports.md): where the proof goes, and how a restore outranks a delete.
- [Hang-ups, IPv6 and core dumps](hosts-signals-and-names.md).
- [Packages and the Helm chart](packages.md): a static resolver, and a StatefulSet for each node.
- [The rig's relays and races](rig-timing.md): Python keeps time well enough, and a write is caught by force.
- [Replacing keys](keys.md): a rotation while the cluster serves, a company's own authority, and encrypted keys.
- [Which copy hands out keys](copies-and-keys.md): one refusal and one takeover, in place of a remedy for each thing that a copy can miss.
- [The audit log and the operator's history](audit-trail.md): when a write is logged, what that costs, and where the history is kept.

## Looking for bugs

- [The simulator's findings](simulator-findings.md): bugs in the protocol, and in the simulator.
- [Seeded chains of commands](seeded-chains.md): what a salvage, a redo and a restore may leave in a register, and seven faults in their new designs.
- [Mutation testing](mutation-testing.md): whether the tests notice a wrong protocol.
- [The harness's findings](harness-findings.md): what rolling back real nodes showed, and what is still open.
- [Earlier runs of the fault tests](earlier-fault-runs.md): every full-size run before the current ones.
- [Testing moves and upgrades](testing-moves.md): a scenario that tested too little, a second peer format, and what more nodes buy.
- [The load generator](load-generator.md): timing 40,000 connections while checking every answer.
- [The history checker](history-checker.md): deciding linearizability without a search.
- [The independent check](independent-check.md): a second harness, written from the documents and the binary alone.
- [A reading of the code](code-review.md): five findings, and what remains unproven.
- [A hostile reading beside the protocol](hostile-reading-trust.md): the observer could make acknowledged writes vanish, and six lesser findings.
- [An independent reading of the documents](first-reading.md): where a newcomer stumbled, and what was mended.
- [A hostile reading of the protocol](hostile-reading-protocol.md): a version that could go back after a resume, and what was found sound.
- [Stored fixtures](stored-fixtures.md): why the tests keep whole folders that earlier releases wrote.
- [The audit's 11 failures](audit-failures.md): a relay that queued connections for seconds.
- [The audit's moves never reached the handover](bug-audit-lacks-a-fourth-relay.md).
- [Testing leases and checkpoints](testing-leases-and-checkpoints.md): no wrong answer, and four outages.
- [Testing changes and one history](testing-changes-and-one-history.md): no second winner, and four faults of wrong clocks and dead commands.
- [The crash test](crash-test.md): the real disk code, with each call failed in turn.
- [Testing transfers and covers](testing-transfers-and-covers.md): a checksum that hid a value, and a slow second salvage.
- [Fault runs](fault-runs.md): the scenarios of `pawl chaos`, and their runs at full size.
- [Checkers that see counts and late writes](stricter-checkers.md): how they convict 0.4.1.
- [What was suspected of 0.4.1, settled](suspects-of-0.4.1.md).
- [The loosened tests, judged](loosened-tests.md), and those that failed now and then.
- [The proofs of impossibility, checked](proofs-checked.md): which hold, and which fixes are left to try.
- [Runs of the independent check](audit-runs.md): the tables of its earlier runs.
- Release 0.4.0: [the check of its promises](release-check.md), [its slow suites](release-suites.md) and [its timing](release-figures.md).
- Release 0.4.1: [the check of its promises](check-of-0.4.1.md).
- Release 0.5.0: [its checks, and the bugs that they left open](check-of-0.5.0.md), [its slow suites](suites-of-0.5.0.md) and [its timing](figures-of-0.5.0.md).
- [The recorded check of cells, spares and the keeper](recorded-check.md): the last before the release.
- [The target](the-target.md): one cell with its whole share on eleven machines, three cells, what jitter did to the overload limit and to recovery, and where each condition stands.
- [A quarter of the target](quarter-of-the-target.md): 125 million registers and 40,000 clients on 25 machines, and what that changed in recovery.
- [The collapse on separate machines](collapse-on-machines.md): a queue that nodes could not see, and the runs before and after.
- [Twenty machines](twenty-machines.md): the runs on separate machines at `cb9c287`.
- [Testing the reworked request path](testing-the-request-path.md): no lost write or stale read, and a scenario that could not begin.
- [Testing key rotation](keys-independent-test.md): what independent testing found, and what held.
- [Testing watches, salvages and large recoveries](testing-watches-and-salvages.md): the same for those.
- [A scan during a catch-up](scan-during-a-catch-up.md): its own later listings made its first one late.
- [A test that raced its own pipeline](flaky-pipeline-test.md): why it failed once in CI, and what replaced it.
- [Each test has cores of its own](pinned-tests.md): what the jobs of CI take, and how they are budgeted.
- [Scripts that left CI](timed-scripts.md): those that a stall can fail, and the deterministic tests that stand for them.
- [What the first fixes since 0.5.0 cost the main job](cost-of-the-first-fixes.md).
- [Independent testing of 0.5.0, and of the first fixes](testing-of-0.5.0.md).

## Bugs

The README lists [those that are still open](../README.md#known-issues), and there are [leads](leads.md) that may be more.

- [A log that was read under an old manifest](bug-log-under-old-manifest.md): the records of every shard that had been moved to the node were deleted.
- [Writes that were acknowledged into a deleted file](bug-writes-to-replaced-file.md): a copy had taken its name, or a volume was mounted late.
- [A passing error at start-up that deleted intact segments](bug-flush-error-at-load.md): a segment that could not be flushed or read was taken for garbage.
- [A torn flush brought deleted keys back](bug-torn-flush-revives-keys.md).
- [A power cut on full disks brought deleted keys back](bug-full-disk-revives-keys.md).
- [One failed flush at a start put forgotten keys back](bug-renewed-segment-revives-keys.md).
- [A segment that one start could not read spoilt the disk for the next](bug-unread-segment-revives-keys.md).
- [A commit gave up unread files before the disk named its epoch](bug-commit-before-epoch.md).
- [After a failed flush, a full disk took a sound segment for damaged](bug-failed-flush-wedges-full-disk.md).
- [A recovery gave up the unread files that a second salvage needed](bug-recovery-drops-unread-files.md).
- [One failed read at a resume let a later salvage revive deleted keys](bug-failed-read-at-resume-revives-keys.md).
- [After a failed read at the start, a tight disk never freed itself](bug-unread-file-jams-full-disk.md).
- [A full disk with an unreadable segment never freed itself](bug-bad-sector-jams-full-disk.md).
- [Passing read faults set most of a disk aside, and kept its node unready](bug-passing-read-faults-keep-node-out.md).
- [A segment whose flush and read had both failed was taken for damaged](bug-failed-read-taken-for-damage.md).
- [A checkpoint spent the whole reserve, and the disk stayed full for good](bug-old-round-spends-the-reserve.md).
- [A redo missed the forgotten deletes of mended files](bug-redo-misses-deletes-of-mended-files.md).
- [A node was ready before its disk had the data](bug-ready-before-its-disk.md).
- [Writes stopped for a minute after a full and slow disk was mended](bug-checkpointer-sleeps.md).
- [A log that outgrew its disk, and stayed full](bug-log-outgrows-disk.md): slow flushes starved compaction, and a recovery counted its data twice.
- [A hung disk that raised no alarm, and silenced its node](bug-hung-disk.md): `--can-stop` counted on it, and the status loop waited for it.
- [A plan that overwrote keys, and an addition that was cut short](bug-plan-and-add-overwrite-keys.md): `plan` looked only for `node-0`, and a killed `add` left a node that could not start.
- [A lone `--finish` called a working password revoked](bug-lone-finish.md): a new user inherited its namesake's unconfirmed rotation.
- [A long list of users locked the operator out](bug-long-list-of-users.md): it was signed though no frame could carry it.
- [Strangers could hold a gigabyte in unfinished handshakes](bug-strangers-hold-memory.md): TLS buffers were outside every budget.
- [A log that was not read hung the node, and a stranger could fill it](bug-blocked-log.md): every thread wrote to standard error itself.
- [The observer's hello could take gigabytes](bug-observers-hello.md): its limits began only after the handshake.
- [A few megabytes of requests made gigabytes of replies](bug-replies-built-at-once.md): the budget was applied only at the end of a turn.
- [The proxy kept stuck clients, and dropped prompt ones](bug-proxy-keeps-stuck-clients.md): it had no timeout, and its budget punished the newcomer.
- [A node that had once stalled failed requests when it died](bug-stall-then-death.md).
- [One frozen node left most of a batch of rotations uncertain](bug-burst-of-rotations.md).
- [A client that only relayed kept a dead connection](bug-dead-link-kept.md).
- [An idle cluster refused the fifth scan through one proxy](bug-fifth-scan-refused.md).
- [An idle client lost the cluster when every node was replaced](bug-idle-client-loses-cluster.md).
- [An old ledger was believed over the nodes](bug-old-ledger-believed.md).
- [From far away, an old folder passed and a healthy cluster was down](bug-old-folder-far-away.md).
- [A mistaken salvage outranked the right disks](bug-mistaken-salvage-outranks.md).
- [A reset that was cut short came back in a salvage](bug-cut-short-reset-returns.md).
- [An interrupted salvage spoilt the disks of a planned stop](bug-abandoned-salvage-spoils-resume.md).
- [A pause after a fence made every member forget](bug-pause-after-fence.md).
- [One bad member turned a command into a lasting halt](bug-one-member-holds-up-commands.md).
- [One slow link held up `stop`, `reset`, `resume` and `salvage`](bug-slow-source-holds-up-commands.md): a member now puts off a slow source, and a command leaves out one that has fallen behind.
- [One bad link on any matching disk made `resume` fail](bug-resume-needs-every-disk.md): any one matching disk will now do.
- [A reset failed if a disk went bad after a laggard was left out](bug-laggard-not-called-back.md).
- [A link that loses only large packets kept a `stop` frozen](bug-black-hole-freezes-a-stop.md).
- [A shard that was slow to lift could not be salvaged](bug-slow-lift.md).
- [A salvage nearly doubled every node's memory](bug-salvage-doubles-memory.md): it lifted all the shards at once.
- [Values were lost within the dynamic bound](bug-values-without-a-disk.md): notaries now keep them all.
- [Recovery filled a narrow link and kept almost nothing](bug-recovery-on-a-narrow-link.md): a page that is on its way is now waited for.
- [A late copy of the library's write replaced what came after it](bug-late-copy-wins.md).
- [A stock client's write that waited in a paused node undid a reset](bug-held-write-undoes-reset.md).
- [A write that overlapped a reset was acknowledged and never stored](bug-announced-query-outlives-reset.md).
- [In a cluster pipeline, a read ran ahead of the write before it](bug-pipeline-runs-ahead.md).
- [A refused transaction wrote some of its keys](bug-multi-runs-in-part.md).
- [Through a proxy, a DEL with a forbidden key deleted the others](bug-proxy-deletes-in-part.md).
- [A node or proxy that was stopping left part of a pipeline unanswered](bug-sigterm-drops-pipeline.md).
- [A node that was stopping refused a request that it had time for](bug-sigterm-refuses-in-time.md).
- [A fast rolling restart failed writes at nodes that stayed up](bug-restarted-peer-not-dialled.md).
- [`pawl status` said that there was nothing to do, while a member waited behind a cut link](bug-status-ignores-cut-sponsor.md).
- [`pawl status` advised a salvage that lost writes, while a paused member remembered them](bug-frozen-shard-fakes-halt.md).
- [A node or a proxy that was stopping lost the replies that it had not sent](bug-sigterm-loses-replies.md).
- [Just after a rack had died, a write that no node could make was told to try again](bug-full-notaries-say-tryagain.md).
- [A write could get `OOM` just as a cut link came back](bug-returning-link-says-oom.md).
- [An interrupted export left the registers in a hidden file](bug-export-leaves-file.md).
- [An import or an export gave up on a cluster that served](bug-backup-gives-up.md).
- [A SET that a stock client sends again brings back an old value](bug-resent-set.md): why no server can prevent it.
- [`redis.asyncio` had no settings that keep an impostor out](bug-asyncio-trusts-the-system.md): it adds the cluster's authority to the system's.
- [The saved list of users showed key prefixes](bug-prefixes-in-the-clear.md): `state/access.json` was only signed.
- [A revoked password could still peek](bug-revoked-password-peeks.md): a login was checked against a quorum only once.
- [Earlier lives that waited for a vouch crossed a move, and served a retired version](bug-late-vouch-revives-clones.md).
- [A readmission replaced five true disks with the memory of two outlived lives](bug-readmit-from-frozen-clones.md).
- [Lives from before `resume --clone-safe` served a retired version](bug-lives-from-before-the-option.md).
- [One full disk made `readmit` refuse the other nodes](bug-readmit-behind-full-disk.md).
- [`readmit` did its work, and then held the ledger for a minute](bug-readmit-waits-a-minute.md).
- [A revoked password's write could land afterwards](bug-removed-users-write-lands.md).
- [A reset's clients were told to salvage](bug-reset-advises-salvage.md).
- [A quota that did not bound its node](bug-quota-of-one-node.md): a full node took every write that its peers had room for, and `--can-stop` counted on it.
- [A quiet client that had spent its hedges failed reads in a later outage](bug-spent-hedges.md).
- [A node that died while it was busy failed most of a batch](bug-busy-node-dies.md).
- [A removed user's write was left in doubt](bug-revoked-write-in-doubt.md): the node hung up without a reply.
- [A readmission wrote a ledger that no command could read](bug-ledger-too-long.md).
- [On a read-only shard, every write through the proxy was uncertain](bug-uncertain-on-full-disks.md).
- [`require-format` shut out the last witness of a shard](bug-format-shuts-out-witness.md).
- [The runbook's upgrade left the old build let in](bug-format-of-the-old-program.md).
- [Shards moved to nodes that their members could not call](bug-unreachable-receivers.md).
- [`retire` went on moving shards to a node that had died](bug-moves-to-a-dead-node.md).
- [A full cluster refused to grow, or to replace a machine](bug-full-cluster-cannot-replace.md): the plan gave a seat to a full node.
- [`retire` waited for the dead nodes that it was retiring](bug-retire-dead-rack.md).
- [A dead node could not be retired after a renaming of racks was called off](bug-retire-after-rename.md).
- [An added node could not be rebuilt under another name](bug-rebuild-under-another-name.md).
- [`pawl dev` skipped its planned stop](bug-dev-skips-its-stop.md).
- [A plan put two notaries in the first three nodes of ten](bug-undeclared-rack.md).
- [No critical alert fired for a shard whose members were all off](bug-silent-shard.md).
- [`/readyz` passed on an added node that had recovered nothing](bug-ready-too-soon.md).
- [A copy of the observer's folder called a whole cluster down](bug-observer-forgets.md).
- [Nodes ignored a corrected `addresses.toml`](bug-edited-address-ignored.md).
- [After a restore, a node kept a peer's later host](bug-restore-keeps-lost-address.md).
- [A retirement outlasted the restore that undid it](bug-retirement-outlasts-restore.md).
- [The address of an outranked rebuild was kept only in memory](bug-outranked-address-forgotten.md).
- [A resume kept every shard closed while one lacked nodes](bug-resume-waits-for-every-shard.md).
- [With leases, three commands named the wrong cause](bug-commands-name-the-wrong-cause.md).
- [A `resume` that failed still changed the choice about clones](bug-failed-resume-changes-choice.md).
- [`resume --clone-safe` revived lives without a roll](bug-old-vouch-passes-clone-check.md).
- [A client that had met many stalls failed reads when two replicas died](bug-second-dead-replica.md).
- [A pipeline was told to try again by a shard that was halted](bug-tryagain-in-a-halt.md).
- [Segments that could not be read undid later writes](bug-unread-segments-outrank-newer.md).
- [In a default cluster, a second running copy of a node gives a stale read](bug-clone-reads-stale.md): why only `--clone-safe` can prevent it.
- [Whoever watched a digest could forge a disk that matched it](bug-digest-cancels.md).
- [In a halt a new proxy said TRYAGAIN, and an old one was ready](bug-proxy-in-a-halt.md).
- [`readmit` ignored a node behind a cut link](bug-readmit-behind-cut-link.md).
- [A move put a member with a full disk out of service](bug-move-drops-full-disk.md).
- [A member that was only paused during a move counted as restarted](bug-paused-member-forgets-at-move.md).
- [A write that two deaths catch leaves its register unreadable](bug-caught-write.md). It is not fixed.
- [A salvage chose among the disks by itself](bug-salvage-chooses-disks.md).
- [Two copies of the ledger used one number for their epochs](bug-two-folders-one-epoch.md).
- [A backup that was made during a reset repeated it](bug-backup-during-reset.md).
- [`certificate` with an empty host spoilt the operator's folder](bug-certificate-empty-host.md).
- [A retired version that was lifted twice outranked the right disks](bug-mistake-lifted-twice.md).
- [A node that is restarted with too low a quota exceeds it](bug-restart-exceeds-quota.md): no fix is possible.
- [With one node at its quota and another down, a write was told only to try again](bug-quota-says-tryagain.md).
- [An old ledger goes unnoticed when every disk in sight is as old](bug-old-ledger-with-old-disks.md).
- [After a restore from backups, a node that returned served a value of the lost history](bug-restore-repeats-a-tag.md): still open unless the folder is accepted as an old one.
- [A recovery stayed with its second slow witness](bug-recovery-stays-with-a-slow-witness.md): it now leaves for any witness that owes its node no page.
- [A stop gave up on a gathering that copied only values](bug-stop-gives-up-on-values.md): values now count as progress.
- [With one lost register, no node was ready while any member was off](bug-one-lost-register-unreadies-all.md): what a member has shown is now remembered.
- [A key stayed barred on a busy connection, and was freed too soon on a slow one](bug-bar-ends-at-the-wrong-place.md).
- [Two values got OK for one version if a move copied from the notaries](bug-two-winners-after-copy-from-notaries.md).
- [A write that had waited behind watches or failures replaced a later one](bug-write-behind-watches.md).
- [A proxy's watch missed changes once its user had lost a prefix](bug-watch-outlives-its-prefix.md).
- [A long watch never gave a value, and watchers starved each other](bug-long-watch-never-answers.md).
- [A proxy that died in a bulk write held up other clients' writes](bug-dead-proxy-blocks-shard.md).
- [Between distant nodes, racing writes of one key run out of time](bug-hot-key-starves-distant-writers.md), which is mended but for a sudden start.
- [The chart missed an unlisted node, and an uninstall removed the budgets](bug-chart-misses-unlisted-nodes.md).
- [A budget of the chart blocked upgrades on AKS](bug-budget-blocks-managed-upgrades.md).
- [The guide understated what distant notaries cost](bug-guide-understates-distant-notaries.md).
- [A catch-up over a narrow link gained nothing](bug-narrow-catch-up-gains-nothing.md).
- [After an erasure, nodes delete the files that a redo needs](bug-erase-makes-redo-lose-mended-files.md).
- [One unread file lifts the log's limit for a whole run](bug-failed-read-lifts-log-limit.md), which is open.
- [A stopping node kept new clients waiting in silence](bug-lingering-node-holds-new-clients.md).
- [After an erasure, nodes deleted the files that a redo needed](bug-erase-makes-redo-lose-mended-files.md).
- [One unread file lifted the log's limit for a whole run](bug-failed-read-lifts-log-limit.md).
- [A stopping node keeps new clients waiting in silence](bug-lingering-node-holds-new-clients.md), which is open.
- [With leases, distant writes run out of time in a restart](bug-distant-leases-fail-in-a-restart.md), which is open.
- [Distant watches read all their keys again and again](bug-distant-watches-read-again.md).
- [A list that was given up after a part failed the next](bug-abandoned-part-fails-next-watch.md).
- [Scripts that ran side by side took each other's semaphores](bug-scripts-share-semaphores.md).
- [The checks of leases filled a crowd's links](bug-lease-checks-fill-links.md).
- [After a flood, a small crowd stayed collapsed](bug-small-crowd-collapses.md).
- [The requests that a crowd is still refused](crowd-refusals.md), which are open.
- [Watches failed for minutes after an outage](bug-watches-outlast-an-outage.md).
- [After a burst, a light load kept narrow links full](bug-burst-jams-links.md).
- [A sick shard made a node refuse pipelines for healthy ones](bug-sick-shard-sheds-pipelines.md).
- [A password's rotation left a proxy's writes uncertain](bug-rotation-leaves-writes-uncertain.md).
- [A scan's pattern held up other clients](bug-pattern-holds-up-clients.md).
- [A paused node put off its recovery](bug-pause-puts-off-recovery.md).
- [A node hung up in the reply to a large watch](bug-large-watch-reply.md).
- [A connection from just before a reset undid it](bug-young-connection-outlives-reset.md).
- [One cut-off node made erase, reset and stop halt healthy shards](bug-node-without-lease-freezes-shards.md).
- [After two restores, a second folder's salvage erased live registers](bug-second-restore-erases-registers.md).
- [An upgraded ledger took a hash for an epoch](bug-hashed-era-taken-for-an-epoch.md).
- [A salvage went ahead on disks that its ledger proved old](bug-salvage-of-provably-old-disks.md).
- [One disk that was not restored undid a restore](bug-unrestored-disk-undoes-restore.md).
- [A redone salvage, or the one after it, revived deleted keys](bug-redo-revives-deleted-keys.md).
- [An old tombstone let a second redo revive a deleted key unlisted](bug-second-redo-revives-unlisted.md).
- [Deleted keys stayed in memory and in scans for a day after a salvage](bug-salvage-keeps-tombstones.md).
- [A node on an empty disk let a lost history into a restored cluster](bug-blank-node-bridges-histories.md).
- [A node that was off through a restore brought back the lost list of users](bug-off-node-brings-lost-users.md).
- [The newest folder could not salvage a write quorum that had an unrestored node](bug-unrestored-node-blocks-salvage.md).
- [A second folder took an erasure for a salvage](bug-erasure-taken-for-a-salvage.md).
- [Two flags of a salvage implied `--redo`](bug-flags-imply-redo.md).
- [A salvage revived an earlier release's revoked write without listing it](bug-authorless-write-revived.md).
- [A returning node halted a restore that had begun with `readmit`](bug-readmitted-restore-halts.md).
- [Restarts hid an abandonment from a paused move](bug-restarts-hide-an-abandon.md).
- [The past of an upgraded ledger misled `--redo`](bug-upgraded-past-misleads-redo.md).
- [A salvage repeated an erasure in shards that it had never reached](bug-erasure-spreads-to-other-shards.md).
- [A cluster with leases refused a resume if only some shards were stopped](bug-half-stopped-cluster-refuses-resume.md).
- [A late node let a resume skip its new history](bug-late-node-hides-a-restore.md).
- [A resume from an old folder opened some shards before the later disks could object](bug-early-shards-hide-an-old-folder.md).
- [A salvage of old disks undid an erasure](bug-old-disks-undo-an-erasure.md).
- [The manifest grew at each resume, until no node would take it](bug-manifest-outgrows-a-frame.md).
- [A colleague's `pawl status` spoilt a restore](bug-status-spoils-a-restore.md).
- [A second folder's resume undid `--trust-single-copies`](bug-second-folder-changes-the-defence.md).
- [A node that kept restarting failed every salvage, and could freeze an erasure](bug-restarting-node-holds-up-commands.md).
- [`salvage --yes` left out a node that went away while it waited](bug-salvage-leaves-out-departed-node.md).
- [A damaged disk of a mistaken salvage outranked the right disks](bug-damaged-disk-hides-a-salvage.md).
- [A redone salvage erased the records of files that the mistake could not read](bug-redo-ignores-mended-files.md).
- [Commands aborted after a restore from before an added node](bug-status-aborts-after-restore.md).
- [A command that had lost its network signed an old placement](bug-late-yes-undoes-a-move.md).
- [Two operators both succeeded, and one change was lost](bug-two-operators-lose-a-user.md).
- [A move that was abandoned after an unseen Handover gave stale reads](bug-abandon-after-unseen-handover.md).
- [A write that the network had held undid a reset](bug-connection-outlives-reset.md).
- [A restart or a fast clock let an old connection undo a reset](bug-era-dated-too-early.md).
- [Replaced nodes whose clocks had stood still gave a stale read](bug-thawed-clones-read-stale.md).
- [A full receive window hides that a client has gone](bug-full-window-hides-silence.md).
- [A slow pipeline lost its replies when its connection was closed](bug-probed-socket-loses-replies.md).
- [A watch's empty reply comes late just after a node is paused](bug-empty-watch-reply-is-late.md).
- [A revocation waited for any user's scan](bug-scan-delays-revocation.md).
- [A write began after its client had closed the connection](bug-unseen-close.md).
- [An old copy of the operator's folder could still hand out dropped keys](bug-old-copy-issues-certificates.md).
- [The recipe for etcd's put could take effect twice](bug-etcd-put-runs-twice.md).
- [One fast clock spread to other clients](bug-fast-clock-spreads.md).
- [A delete that a mistaken salvage had lifted outranked the right disks](bug-lifted-tombstone-loses-mark.md).
- [A node dropped prompt clients to make room for others' waiting values](bug-prompt-client-dropped.md).
- [After one failed write, a shared connection's reads kept barring each other](bug-bars-spread.md).
- [A long pipeline's last read ran ahead of its first write](bug-long-pipeline-reads-stale.md).
- [After a restore from backups, a node that had stayed up refused writes](bug-epoch-goes-back.md).
- [A proxy that had made only plain writes let a held write undo a reset](bug-plain-writer-never-bound.md).
- [During an upgrade, a held plain write undid a reset through a new proxy](bug-old-coordinator-takes-held-set.md).
- [A record that recovery had dropped made `resume` refuse five matching disks](bug-dropped-stray-blocks-resume.md).
- [A move still dropped a member whose bad disk had a backlog](bug-backlog-dropped-by-move.md).
- [A listing waited for replicas that had refused it](bug-listing-waits-for-refusers.md).
- [The rewrite after an unread segment jammed a disk that had little room](bug-rewrite-jams-tight-disk.md).
- [A node could miss that it was cut off, and keep its clients](bug-cut-off-node-keeps-clients.md).
- [`pawl status` exited with 0 when no write quorum had room](bug-status-passes-without-room.md).
- [Clients still trusted a retired node's certificate](bug-retired-certificate-trusted.md): nothing revoked one. It is open for stock clients and certificates of 0.2.0.
- [In a halt, a connection that was older than a reset was told to try again](bug-old-connection-in-a-halt.md).
- [In the simulator, a write that the library called refused was stored](bug-late-refusal-of-a-floor.md): the simulator sent a call by the wrong connection.
- [A held write undid a reset when the server could not date its connection or the epoch](bug-undated-connection.md).
- [A plain SET that the network holds replaces a later one](bug-held-set.md): no server can fix it.
- [A salvage that was cut short overwrote the right disks](bug-cut-short-salvage-buries-rival.md).
- [A salvage's listing counted as no progress](bug-listing-is-no-progress.md).
- [A salvage waited for a disk that hung](bug-salvage-waits-for-hung-disk.md).
- [Key exchanges took their secrets from the operating system](bug-secrets-from-the-host.md): the host could have chosen them.
- [In the simulator, late reports made a stop call the newest ledger old](bug-late-reports-look-like-a-fork.md): the simulator demanded too much.
- [A node acknowledged a record that its next start would drop](bug-acknowledged-from-doubtful-log.md).
- [Three leads about disks and epochs that were ruled out](leads-ruled-out-for-disks-and-epochs.md).
- [A read overtook a refused write while redis-py or ioredis waited to send it again](bug-resent-refusal-is-overtaken.md).
- [go-redis ran a whole pipeline again after a refusal](bug-go-pipeline-sent-again.md).
- [An export replaced a link, and left the backup as it was](bug-export-replaces-link.md).
- [`export --skip-lost` left out healthy registers, and replaced the backup](bug-export-drops-healthy-registers.md).
- [An import went on passing over a shard that had healed](bug-import-ignores-healed-shard.md).
- [`pawl dev` skipped its planned stop in two more ways](bug-dev-skips-its-stop-again.md).
- [An old folder that was accepted kept two things that were out of date](bug-accepted-folder-keeps-the-past.md).
- [A client found out its revoked connections one by one](bug-revoked-connections-found-one-by-one.md): on 20 nodes a request ran out of time first.
- [One node with an old list made a good password seem revoked](bug-good-password-called-revoked.md): the library believed a single refusal.
- [`PAWL.SCAN` failed on a large shard, and many scans stalled a node](bug-scan-of-a-large-shard.md).
- [Strangers could keep members out of the peer port](bug-flood-keeps-links-out.md): both competed for the same places.
- [A reset that waited for a silent member made its shard say that it was halted](bug-slow-reset-advises-salvage.md).
- [A pipeline went on writing after its client had closed the connection](bug-closed-pipeline-keeps-writing.md).
- [The commands behind a DEL that had run in part were run](bug-partial-delete-bars-nothing.md).
- [A proxy's DEL of several keys could outlast its client's timeout](bug-slow-delete-outlasts-timeout.md).
- [A catch-up or a search stayed with a slow peer](bug-search-stays-with-a-slow-peer.md).
- [Four shards that were down left no room for the others](bug-dead-shards-fill-coordinator.md).
- [A rack whose links were reset failed rotations through the proxy](bug-reset-rack-fails-rotations.md).
- [A long round trip was taken for a silence](bug-distance-taken-for-silence.md).
- [A sudden flood of seven times the load outlasted its cause](bug-flood-outlasts-its-load.md): seen only in the simulator.
- [Restarts during a stop or a reset halted a shard whose notaries had stayed up](bug-frozen-shard-forgets-notaries.md).
- [`pawl status` advised a resume that was always refused](bug-status-advises-refused-resume.md).
- [A forgotten fence lasted ten seconds when the clock went back](bug-fence-outlasts-a-clock-jump.md).
- [After a restore from backups, a held write undid a reset](bug-restore-unbinds-writes.md): also when the reset repeated an epoch's number, or came from a second copy of the folder.
- [A write that stored nothing was uncertain, because a silent node had a copy](bug-silent-node-leaves-doubt.md): it was hedged to a node that was known to be away.
- [A rack that was partly cut off misled the library](bug-partial-cut-misleads-clients.md): another's word counted for more than a node's own replies.
- [A node of 0.2.0 never learnt that it was shut out](bug-old-node-never-learns.md).
- [A dead link kept a writer's revocation from succeeding](bug-dead-link-blocks-revocation.md).
- [Strangers at the peer port took the files that the disk needs](bug-flood-takes-the-disks-files.md).
- [After a retirement, the library refused sound nodes](bug-retirement-spoils-certificates.md).
- [Java trusted a retired node in spite of the new authority](bug-java-trusts-retired-node.md).
- [Once half of the shards were down, stock clients lost the other half too](bug-dead-shards-take-the-map.md).
- [A new slot map split a redis-py pipeline](bug-new-map-splits-a-pipeline.md): narrowed, and still open for a node that returns.
- [ioredis failed a fifth of its rotations for as long as two links were cut](bug-ioredis-keeps-a-cut-off-node.md): its node refused writes that a peer could make.
- [A node on another node's volume filled it, and did not heal](bug-foreign-disk-never-heals.md).
- [A FIFO in the state folder kept a node from starting](bug-fifo-in-the-state-folder.md).
- [Ctrl-C in `pawl dev` waited a minute for a node that it did not need](bug-dev-waits-a-minute.md).
- [`pawl status` advised a salvage for a shard that a resume brought back](bug-status-advises-needless-salvage.md).
- [In the simulator, a late reply called a register lost that had been found](bug-late-word-of-a-loss.md): the simulator judged it too late.
- [A status was accepted with too few or too many rolls](bug-status-trailers-unchecked.md).
- [Two disks with a file that could not be read blocked a resume](bug-unread-segments-block-resume.md): still open.
- [An empty disk vouched for three that could not be read](bug-empty-disk-vouches-for-unread.md).
- [One failed flush at the start kept a node with a tight disk from serving](bug-failed-flush-jams-tight-disk.md).
- [A late volume of another node's, with a little room, never freed itself](bug-late-volume-with-little-room.md).
- [A pause in mid-flush was taken for a hung disk](bug-pause-taken-for-hung-disk.md).
- [`pawl status` said that there was nothing to do while a shard could not heal](bug-status-says-nothing-to-do.md).
- [`pawl status` advised a resume without asking whether it could begin](bug-status-advises-resume-untried.md).
- [A command died in mid-procedure if it could not print](bug-output-kills-command.md).
- [The operator's commands relied on names that they had not flushed](bug-operators-names-unflushed.md).
- [A command that was running did not take up a node's new address](bug-new-address-not-taken-up.md).
- [Another node's volume, mounted under a running node, stayed full](bug-late-foreign-volume.md).
- [The library still trusted some retired nodes](bug-retirement-missed-by-clients.md).
- [With one node at its quota and another off, the library's writes were uncertain](bug-quota-leaves-writes-in-doubt.md).
- [A scan failed if one bucket took over 1.8 s](bug-bucket-outlasts-the-deadline.md).
- [Healing took over 10 s on disks that are slow to flush](bug-slow-disks-heal-late.md).
- [Each new segment of the log took two flushes, one after the other](bug-new-segment-takes-two-flushes.md).
- [Two salvage scripts depended on the machine that ran them](bug-scripts-depend-on-cores.md).
- [A salvage gave way to the clients that were waiting for it](bug-salvage-throttles-itself.md).
- [A node lost its reserve to another program, and stayed full](bug-reserve-is-taken.md).
- [Writes were uncertain long after too many disks had failed](bug-known-failing-disks-uncertain.md).
- [Peers copied a failed disk's outdated values again and again](bug-laggard-is-copied.md).
- [A `SET NX` took the lock after its repeat had shown another owner](bug-repeat-does-not-settle.md).
- [A halted shard answered `TRYAGAIN`](bug-halted-shard-says-tryagain.md): narrowed.
- [A node passed its quota by 256 KiB for each shard](bug-quota-margin-grows.md).
- [A full cluster grew by the deletes of keys that it lacked](bug-deletes-pass-the-quota.md).
- [A node past its quota never learnt of deletes](bug-full-node-stays-full.md).
- [A full node did not count the pages that it had asked for](bug-pages-pass-the-margin.md).
- [A transfer that took longer than a collection's period never ended](bug-slow-transfer-never-ends.md).
- [After a resume, every connection that had waited for it had one write refused](bug-resume-refuses-waiting-connections.md).
- [`pawl dev` counted members that remembered different epochs together](bug-dev-mixes-epochs.md).
- [A write that had waited in a queue was taken for a new one](bug-queued-write-looks-new.md).
- [A node that had just been retired gave itself every slot](bug-retired-node-takes-the-map.md).
- [A large move signed a manifest that nothing would read](bug-manifest-too-long.md).
- [Ctrl-C in `pawl dev` waited a minute after a stop that had succeeded](bug-dev-waits-after-a-stop.md).
- [A renaming that lacked a spare node was blamed on too few racks](bug-renaming-blames-the-racks.md).
- [A stop's order to exit was obeyed after the resume](bug-late-exit.md).
- [A failed command's fences froze the shards after a resume](bug-late-fence.md).
- [`pawl status` advised a salvage for a shard that waited for its vouch](bug-status-advises-salvage-before-a-vouch.md).
- [A node could not start on a disk that failed its flushes](bug-failing-flush-keeps-node-off.md).
- [Idle links that a firewall had forgotten failed requests long afterwards](bug-forgotten-links.md).
- [A full disk kept garbage that came after what outranked it](bug-squeeze-keeps-later-garbage.md).
- [In a cluster of over 128 nodes, a dead node stayed in most slot maps](bug-large-cluster-maps-keep-dead-node.md): a node took those that it did not watch to be well.
- [Between distant nodes a recovery took far over 10 s](bug-recovery-over-distance.md): a page had 96 values, however small. It is still open for large values.
- [This build called itself release 0.2.0](bug-build-names-the-old-release.md).
- [Any user could abort every node with one frame](bug-reader-aborts-nodes.md).
- [A distant replica sent its keys over and over](bug-long-fetch-sends-keys-in-vain.md).
- [A host with a last dot was planned, and then failed in some clients](bug-dotted-host.md).
- [One dead name server shut the library and the proxy out](bug-slow-dns-shuts-clients-out.md).
- [A caught write of the empty key kept new clients out](bug-empty-key-blocks-logins.md).
- [A deputy's planned restart left its peer's writes uncertain](bug-deputy-exits-with-writes.md).
- [A proxy did not count the values that waited behind a slow key](bug-proxy-waiting-values.md).
- [One step's orders could outgrow a frame](bug-orders-outgrow-a-frame.md).
- [A rotation that was cut short left a password that did not work](bug-rotation-cut-short.md).
- [An old folder that had been accepted revived a retirement, and lacked added nodes](bug-accepted-folder-stays-old.md).
- [`pawl status` advised a resume that a cut would hold up](bug-status-advises-resume-across-a-cut.md).
- [One failing disk held up a move that could do without it](bug-failing-disk-holds-up-moves.md).
- [When the network slowed, the links' pace used up a write's time](bug-pace-outlasts-distant-writes.md).
- [JavaScript clients read a wrong version](bug-javascript-rounds-versions.md).
- [With the documented settings, two cluster clients still sent a write again](bug-cluster-clients-resend.md).
- [With the documented settings, go-redis's cluster client sent a write again](bug-go-cluster-sends-again.md).
- [redis-py forgot the addresses that it was given](bug-redis-py-forgets-its-nodes.md).
- [A node-redis cluster client that started as a node died never connected](bug-node-redis-never-connects.md).
- [A write that waited while its client was between two workers looked new](bug-write-held-between-workers.md).
- [A write that had waited behind successful commands replaced a later one](bug-write-behind-successes.md).
- [A `SET` behind one long scan replaced a later write](bug-write-behind-a-scan.md).
- [node-redis stayed with a dead machine under steady traffic](bug-node-redis-stays-with-dead-machine.md).
- [An early commit let a salvage revive deleted keys](bug-early-commit-misses-unread-horizon.md).
- [Four jobs of CI that failed now and then](chance-failures.md): acceptances that went to the wrong write loop, and proxies that left a slow coordinator.
- [An early commit loses a horizon that is in an unread file](bug-early-commit-misses-unread-horizon.md).
- [After a stall, a hot key's writes failed for over a minute](bug-hot-key-splits-after-a-stall.md), which is mended but for bad links.
- [A salvage of whole disks blamed an earlier one](bug-old-mark-makes-salvage-ask.md).
- [In a quiet shard, failed disks leave changes `UNCERTAIN`](bug-quiet-shard-trusts-failed-disks.md).
- [A `SET` behind failed `DEL`s replaced a later write](bug-write-behind-failed-dels.md).
- [A revoked login's long request was called too large](bug-revoked-request-too-large.md).
- [A redone salvage took a lock that had been released](bug-redo-takes-released-lock.md).
- [An import on busy cores left plain lines uncertain](bug-slow-import-leaves-doubt.md).
- [With no fault, a SET left a racing DEL uncertain](bug-set-hides-racing-del.md).
- [Writes that change nothing got OOM at the quota](bug-idle-writes-get-oom.md).
- [Writes that change nothing filled the quota](bug-idle-writes-fill-the-quota.md).
- [A failed condition kept `--redo` from bringing a write back](bug-redo-misses-write-under-a-copy.md).
- [`PAWL.INFO` did not show a `DEL` of a missing key](bug-info-misses-idle-delete.md).
- [A write that had begun outlived its caller, and replaced a later one](bug-begun-write-outlives-its-caller.md).
- [A brief fault made the proxy refuse a bulk load long afterwards](bug-brief-fault-refuses-a-load.md).
- [A cluster client got a multiple of `DBSIZE`](bug-cluster-client-sums-dbsize.md).
- [Two cluster clients still sent refused commands again, out of order](bug-lone-refusal-sent-again.md).
- [The redis crate repeated a pipeline through the proxy](bug-proxy-mistakes-first-cluster-client.md).
- [One shard that took no writes ended an import](bug-import-stops-at-one-shard.md).
- [An entry taken out of `addresses.toml` looked like an outage](bug-shifted-addresses.md).
- [A full cluster or a lost rack raised no alert for its shards](bug-missing-shard-alerts.md).
- [The audit log had wrong times and false refusals](bug-untrue-audit-log.md).
- [An import wrote a plain line twice, over a client's change](bug-import-repeats-doubtful-write.md).
- [A byte order mark in a client's file was refused with no word of the cause](bug-byte-order-marks.md).
- [A taint or a rollback could delete many nodes of the chart at once](bug-chart-deletes-nodes.md).
- [`pawl dev` in a real cluster's folder halted or stopped that cluster](bug-dev-stops-a-real-cluster.md).
- [Exit code 1 hid a lock that was taken, and a read that had failed](bug-misleading-exit-codes.md).
- [Commands advised starting nodes that ran another release](bug-running-nodes-called-off.md).
- [The migration recipes changed the meaning of data](bug-migration-recipes.md).
- [An import that stopped had written more than it said](bug-import-count.md).
- [A confined user's export passed for whole](bug-confined-export.md).
- [`erase` erased live merchants by a line that it hid, and succeeded where it erased nothing](bug-erase-hides-prefixes.md).
- [An import or an export that was suspended gave up](bug-suspended-backup-gives-up.md).
- [After its prompt, a reset called running nodes off](bug-prompt-outlasts-connections.md).
- [A node that read through the notaries handed no write on](bug-notary-reader-hands-nothing-on.md).
- [With a full disk and one cut link, two nodes refused every write](bug-full-disk-and-cut-link.md).

### Keys and certificates

- [An old copy of the folder handed out replaced keys](bug-stale-copy-hands-out-keys.md)
- [The audit log had another time than `PAWL.INFO`, and accused a good password](bug-audit-time-and-reason.md).
- [`--forget-disk-keys` blamed resealing for an unread file](bug-unread-file-keeps-disk-key.md).
- [A node's certificate lacked a name that it had been given](bug-certificates-lose-names.md).
- [A copy that had missed a change of authority cut off every client](bug-old-copy-has-wrong-authority.md).
- [A copy that caught up on a rotation made clients trust a replaced key](bug-old-copy-trusts-replaced-key.md).
- [The only folder was told that it was behind on a name that it had taken off](bug-only-folder-cannot-drop-a-name.md).
- [`--finish` succeeded though clients would refuse the nodes' certificates](bug-finish-ignores-shown-authority.md).
- [A copy that had followed its remedy renewed a certificate without a name](bug-remedy-leaves-old-request.md).
- [A copy trusted the replaced key of a node that release 0.4.1 had added](bug-upgraded-copy-trusts-replaced-key.md).
- [A node with files from the middle of a rotation obeyed the old key](bug-midway-node-obeys-old-key.md)
- [A crash left an unmarked gap in the audit log](bug-audit-gap-unmarked.md)
- [A node could not start while a rotation's last files were being copied](bug-half-copied-rotation.md)
- [A rotation after an interrupted command left a shard read-only](bug-rotation-strands-a-vouch.md)
- [A revoked password's watch said `TRYAGAIN` through a proxy](bug-revoked-watch-says-tryagain.md)
- [The Java example trusted a node that was retired by its name alone](bug-java-ignores-retired-names.md)
- [The asyncio cluster client never left a node that was cut off](bug-asyncio-keeps-a-cut-off-node.md)
- [The digest key could not be replaced](bug-digest-key-stays.md)
- [A revocation on full disks did not outlast a power cut](bug-full-disks-undo-a-revocation.md)
- [An empty prefix made a writer of every key](bug-empty-prefix.md)
- [A root's name turned off the check of expiry](bug-root-taken-for-own.md)
- [A rotation made nodes forget where peers had moved](bug-rotation-forgets-moved-nodes.md)
- [A rotation accepted chains that stock clients refuse](bug-chains-that-clients-refuse.md)
- [Each rotation cut off Java clients](bug-java-reads-one-authority.md)
- [A rotation replaced linked keys with a plain file](bug-linked-keys-replaced.md)
- [The operator was locked out during a rotation](bug-operator-locked-out-in-rotation.md)
- [Dropped disk keys were not flushed](bug-dropped-keys-not-flushed.md)
- [A node's folder outgrew a Kubernetes Secret](bug-folder-outgrows-secret.md)
- [A running proxy refused restored nodes](bug-proxy-shuns-restored-nodes.md)
- [A proxy's held HSET replaced a later, acknowledged one](bug-held-change.md).
- [A distant proxy could not change a key that a near client wrote often](bug-distant-proxy-starves.md).
- [A refused DEL was named as a key's last write](bug-refused-del-takes-the-blame.md).
- [With leases, lone writes between distant machines run out of time](bug-distant-leases-fail-lone-writes.md).
- [On busy cores, the tests of distant writes failed now and then](bug-distant-writes-fail-on-busy-cores.md): the rig added delay, and a timer voided confirm rounds.
- [A held SET NX took a lock after its client had released it](bug-held-write-undoes-release.md).
- [A forwarded HSET replaced its client's next one](bug-forwarded-write-lands-late.md).
- [DEL said 0 and removed an acknowledged write](bug-del-miscounts.md).
- [One client's clock or counter let held writes win in a whole shard](bug-client-counter-spreads.md).
- [One past clock error made a shard keep all its later deletes](bug-fast-clock-keeps-tombstones.md).
- [A write with no rival was UNCERTAIN when its node stopped](bug-lone-write-in-doubt.md).

### Of release 0.5.0

- [A wrong calendar aborted a node](bug-calendar-aborts-node.md).
- [Moves, erasures, rotations and full disks deleted kept disks](bug-commands-delete-kept-disks.md).
- [One damaged shard let a salvage open a blank one](bug-damaged-shard-opens-blank-one.md).
- [In a distant plan, the manual's timeout let a closed client's SET replace a later one](bug-distant-plan-outlasts-timeout.md).
- [A dropped call of the library undid a reset](bug-dropped-write-undoes-reset.md).
- [Processes of an ended generation joined a later epoch](bug-ended-generation-joins-later-epoch.md).
- [An export left out a key that had a version](bug-export-omits-versioned-delete.md).
- [Fast clocks let a proxy's old connection undo a reset](bug-fast-clock-dates-an-era.md).
- [A fast clock ranked a `SET` that was given up above a later one](bug-fast-clock-ranks-closed-set.md).
- [Writes that timed out took every replica to three times its quota](bug-flood-leaves-triple-memory.md).
- [After a load had met the quota, `pawl user remove` never succeeded](bug-full-cluster-never-revokes.md).
- [A horizon hid a reservation, and a lock was taken a minute late](bug-horizon-hides-reservation.md).
- [An `HSET` that was given up set its field after a later `HDEL`](bug-hset-outlives-hdel.md).
- [ioredis's read overtook the `PAWL.SET` before it](bug-ioredis-read-overtakes.md).
- [The Java example spoiled a merchant's binary fields](bug-java-example-spoils-fields.md).
- [The keeper saw a colleague's epoch, and a salvage from its folder ignored that](bug-keeper-ignores-colleagues-epoch.md).
- [No redo could use the disk of a replaced node](bug-keeper-shuts-out-missed-disk.md).
- [Kept files filled a disk that the next salvage needed](bug-kept-files-block-salvage.md).
- [A killed client's write replaced a later one](bug-killed-clients-write.md).
- [A salvage lacked more disks than it recorded](bug-lacked-disks-that-were-not-recorded.md).
- [A burst of large commands left a node's other clients unanswered](bug-large-commands-stall-a-node.md).
- [Reads of large hashes took a node past its container](bug-large-reads-pass-the-container.md).
- [Nodes of an undone history serve on, though they can reach the restored nodes](bug-lost-history-serves-beside-restore.md), which is open.
- [A new generation confirmed a revocation that hidden processes never heard of](bug-new-generation-hides-revoked-password.md).
- [Nothing limited the number of nodes](bug-no-limit-on-nodes.md).
- [With the manual's settings, two clients sent a write late](bug-node-redis-sends-late.md).
- [A node with old keys let a revoked password read and write](bug-old-keys-skip-revocation.md).
- [Without TLS, a proxy read and wrote another cluster](bug-proxy-reads-another-cluster.md).
- [A read said that a versioned key had never been written](bug-read-forgets-version.md).
- [A rebuilt folder counted damaged disks as intact](bug-rebuilt-folder-trusts-damage.md).
- [A receipt did not guard `init`, and the chart stored it with what it dates](bug-receipt-does-not-guard.md).
- [A redo lost a delete's user and time](bug-redo-forgets-who-deleted.md).
- [A redo passed over a disk whose epoch its folder lacked](bug-redo-ignores-disk-of-unlisted-epoch.md).
- [After a refused transaction, go-redis was given the values of other keys](bug-refused-multi-shifts-replies.md).
- [A replacement changed what the cluster survives, in silence](bug-replacement-weakens-cluster.md).
- [A resume overwrote the disk that missed a salvage](bug-resume-overwrites-missed-disk.md).
- [A node that had missed deletes took twice its quota as it recovered](bug-returning-node-doubles-memory.md).
- [A salvage did not use all that it knew](bug-salvage-ignores-what-it-knows.md).
- [Nodes passed over the manifest of a restore, and went on serving](bug-skipped-manifest.md).
- [A slow coordinator stored writes that it had no time to finish](bug-slow-coordinator-leaves-doubt.md).
- [A slow disk recovered into the files that it was keeping](bug-slow-disk-spoils-kept-disk.md).
- [Slow stores made a node refuse a light load](bug-slow-stores-throttle-writes.md).
- [After an overload, `pawl user remove` failed for minutes](bug-timed-out-writes-hold-up-revocation.md).
- [Files with the wrong owner were not kept for a redo](bug-wrong-owner-defeats-redo.md).
