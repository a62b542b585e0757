# Leads that nobody has followed to the end

The README lists [the bugs that are known](../README.md#known-issues). These are only suspected. Each was seen once, and has not been shown on real nodes or ruled out.

## Seen, and not repeated

- On starved cores, clones took 10 s to read disks of 4 MB.
- On a starved machine, healing took 13 to 24 s, three restarts with 16,384 shards took 50 s, and new proxies in a crowd got `TRYAGAIN` with one node paused.
- A proxy did not serve for two minutes, 1,711 library requests failed on 10 nodes, and a slot map was incomplete in 1 of 160 starts. These were before the fixes of the client's links.
- In a trial of notaries that keep every value, at the full size and with every value at 4 KB, 58 reads went unsent while an undeclared rack was off. That was not traced.
- In the 5 s after the round trip between eight nodes had leapt to 240 ms, two versioned writes ended `UNCERTAIN`, even with [the shorter pace](bug-pace-outlasts-distant-writes.md).
- On four cores, twelve nodes with 16,384 shards of twelve members kept losing sight of one another, and `pawl init` failed. So [the orders of such a cluster](bug-orders-outgrow-a-frame.md) have not been tried at their full size.

- While a stuck `retire` holds the folder's lock, `pawl status` advises a `readmit` that is refused. The refusal says to end the other command.
- With silent nodes, dialling again after the prompt took one salvage from 7.4 s to 9.3 s, on a busy machine.
- With 15% of the packets of one rack lost, `pawl resume` took 22 and 27 s. With most disks rolled back and one narrow link, three took 25 to 29 s. One took 14 s while a name did not resolve.
- A node that had missed a salvage used 363 MiB as it recovered, under a quota of 240.
- A storm of clones and restarts halted a clone-safe shard twice. It was probably past the bound.
- A proxy of release 0.2.0 gave one `TRYAGAIN` during a password's rotation.

## Suspected from the code

- A proxy's connections share one question about epochs, so one that is just newer than a reset may be closed as if it were older.
- A proxy's waits for one write could add up to more than a client's 3 s, after several well-timed stalls.
- After a `rebalance --racks` that has not finished, a salvage goes by the racks' old names, and `pawl status` shows the new.
- A restore from backups can give out a membership's number again while a proxy keeps its old map. The proxy went on serving in one trial.
- To retire a newcomer that has died in mid-move, the command may first finish the move to it.
- A client that closes a pipeline which is larger than the sockets' buffers has its end stuck behind the data, so a write may begin after the close.
- A member that has skipped five memberships sponsors nobody even after a resume, which could only cost time.
- A power cut while a tight disk's unflushed segments are being replaced has not been tried.
- An import remembers a shard's trouble until that shard answers, so one passing refusal much later may have it pass over 1.9 s of lines, which it names.
- The simulator excuses any listing that is refused as overloaded after 1.4 s, so it would miss a node that had leaked its slots for listings.
- With `--yes`, a salvage's second attempt after a cut does not ask again whether a member that is now out of sight may remember the shard.
- A member that waits for a sponsor may report a halt while its only one is in the last flush of a recovery.
- A running node-redis client's refresh of its map may wait for a silent node, as [its first connection did](bug-node-redis-never-connects.md).
- A node that has been a deputy reads nothing for a second after SIGTERM, so a proxy's plain `SET` in that second is left in doubt.
- With lost registers and a notary that has restarted, the second attempt of a stop that has a laggard may be refused.
- A shard of a salvage that loses its write quorum just after its vouch may keep its turn for a minute, and a stall may then name healthy nodes as late.
- After a salvage, a cluster client that seldom writes has one write refused at each node, which in a large cluster could take over 10 s.
- Through proxies, the fault harness still takes a proxy's number for a node's when it excuses a lost connection.
- With bare tags from release 0.2, a write whose query has met only those may wait out its deadline though a notary has since shown a newer record.
- After a stop with no fingerprint, a node of 0.2.0 whose digest is forged gathers from itself, and only the digest checks it.
- A long scan may outlast a stopping node's wait, or delay a revocation.

## Never tried

The systemd units on a real host, the Go and Java examples under faults, Go against a retired node's certificate, and moves or an upgrade at the customer's size and rate.

## Seen, and no broken promise

- A node whose calendar is faked to before 1970 aborts at its next HTTP request, inside `hyper`, which reads the date even when told to send none. Linux cannot be set to such a time, and a host that lies about it could as well kill the node.
- `pawl_shard_state` says `halted` during a reset, which in three trials lasted 0.2 to 0.9 s, so a scrape just then fires `PawlShardHalted`. The shard does wait for the operator, and a node cannot tell whether the command still runs. A stop and a resume do the same.
- An `addresses.toml` that is half edited ends `stop`, `resume` and the like, and a move that is just signing a manifest. Those must read the folder again, and can be run again.
- `pawl resume` waits its whole two minutes for every shard's write quorum before it opens the shards that have one.
- A proxy that can reach only nodes that are notaries alone serves nothing, since it never dials them.
- Scans in a pipeline take 2.8 s each to fail at a silent cluster, so a `SET` behind four waited 11 s for its refusal.
- A revoked password's stranded write did not come back in a resume that was given the old disk, nor in a salvage from true disks. It [does in a salvage with that disk](bug-removed-users-write-lands.md#what-is-still-open).
- A deleted segment is truncated in steps, so a copy of a running node's folder can have a file that is cut short. The manual allows only snapshots.

## Rare bugs

These are open, like [the known issues](../docs/known-issues.md), but need a rarer conjunction or do less harm.

- **A node can say `WRONGPASS` to a password that was made in the 1.5 s since it was cut off,** or if a whole write quorum has been given old lists of users. [It cannot know](bug-good-password-called-revoked.md#what-is-still-open) that its list is old.
- **A move's step that was saved and never sent can halt its shard,** if every node in sight then restarts, and a colleague abandons the move while some shard is halted. [A salvage mends it](dates-of-restores.md#a-step-that-was-never-sent).
- **A link that loses only large packets keeps a shard frozen if the shard has no member to spare,** until [the link is mended](bug-black-hole-freezes-a-stop.md). A salvage fails over such a link.
- **In a clone-safe cluster, a member that was away for a move [counts as restarted](bug-paused-member-forgets-at-move.md#what-is-still-open)** if a `stop` or a `reset` is cut short before it is back. Three more restarts then halt the shard.
- **A server that is stopping [loses the replies](bug-sigterm-loses-replies.md#what-is-still-open) of a client whose socket is full,** if that reads nothing for 0.4 s.
- **Clients that read promptly can be [dropped](bug-prompt-client-dropped.md#what-is-still-open)** if over 32 MB of replies wait at one worker behind full sockets.
- **The redis crate's asynchronous cluster client [sends a whole pipeline again](bug-go-pipeline-sent-again.md#what-is-still-open)** if one command is refused, unless it has `retries(0)`.
- **A salvage of nodes that are at their quota [took two minutes](bug-salvage-doubles-memory.md)** with one of them on a narrow link.
- **While the files of `rotate-keys --finish` are being copied,** a node with the new `enclave.json` and the old `manifest.json` cannot start. It starts once the copy is complete.
- **Under a company's authority, a running library or proxy refuses replaced keys until it restarts,** even after a restore from before the rotation. This is from the code, and was not run.
- **Some messages do not name their cause.** From an operator's folder of before a rotation, commands say to start nodes that are running. An encrypted `keys.json` with a byte order mark is refused as bad JSON. With every disk wiped, `stop` advises `readmit`. With a voter away, `readmit` can do its work and still exit with 1.
- **Through a proxy, a revoked password's watch may end with `TRYAGAIN` once before `NOPERM`.** The proxy has no metric of watches.
- **The simulator's judge of watches restarts its 2 s at each command,** so only a scripted run covers lateness across commands.
- **A plain write may end `UNCERTAIN`** if it is held up for over 30 s, or races a node whose clock is that fast.
- **A transfer begins again when its peer's horizon moves,** about every 30 s under deletes. It keeps what it has copied, but a link too slow to compare a shard in that time might never finish.
- **A disk matches no stamp if the operator rebuilt its shards while a file was unread, and that file [is later mended](provisional-runs.md).** A salvage shows it as `MAY BE INCOMPLETE` until its node has recovered once more.
- **`stop`, `status` and `salvage` call an erasure that was cut short a reset.** `pawl history` keeps the prefixes that were given on the command line.

## From the testing of offers, leases and the list of epochs

- A `SET NX` that the proxy had given up came back in `salvage --redo`, although `DELIFEQ` had since said 0. It was stored at one node, which the first salvage did without. This showed in both of two runs. Most likely the write that changed nothing stored no record in the new epoch.
- A watcher that abandons a partial reply can get `TRYAGAIN` for its connection's next, unrelated watch.
- Four right disks that differ from a mistaken salvage only by a forgotten delete raise no question of `--redo`, so the key stays.
- Seed 12745 failed the judge of watches at `e6327318`. It may be a lawful partial answer.
- Four mutations of horizons were not caught in one run: "a horizon is no blind write", "a member promises up to its own horizon", "a horizon is below a complete limit" and "a horizon covers no unsettled tombstone". Their scripted runs have been repaired since, and the whole set must be run again.
- On busy cores, a salvage of 16,384 shards with 10,000 commands on record took 120 s, and one `stop` lost sight of four nodes.
- `del_miscounts_in_a_race.py` passes with nearly half of its races uncertain. `no_counter_that_a_client_names_is_proposed_or_stored` has no real replica, second key or held write. The node's holding of peeks has a script, and no mutation.
- The chains of key procedures no longer demand that `status` succeeds after each restart, and the quota's unit test has lost its lower bound. Both should be put back.
- On starved cores, an import of 600,000 plain lines left 56 uncertain, and one plain write of a hot key ran out of time in `move-in-outage`.
