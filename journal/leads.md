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
- To retire a newcomer that has died in mid-move, the command may first finish the move to it.
- A member that has skipped five memberships sponsors nobody even after a resume, which could only cost time.
- An import remembers a shard's trouble until that shard answers, so one passing refusal much later may have it pass over 1.9 s of lines, which it names.
- The simulator excuses any listing that is refused as overloaded after 1.4 s, so it would miss a node that had leaked its slots for listings.
- A member that waits for a sponsor may report a halt while its only one is in the last flush of a recovery.
- A running node-redis client's refresh of its map may wait for a silent node, as [its first connection did](bug-node-redis-never-connects.md).
- A node that has been a deputy reads nothing for a second after SIGTERM, so a proxy's plain `SET` in that second is left in doubt.
- With lost registers and a notary that has restarted, the second attempt of a stop that has a laggard may be refused.
- A shard of a salvage that loses its write quorum just after its vouch may keep its turn for a minute, and a stall may then name healthy nodes as late.
- After a salvage, a cluster client that seldom writes has one write refused at each node, which in a large cluster could take over 10 s.
- Through proxies, the fault harness still takes a proxy's number for a node's when it excuses a lost connection.
- With bare tags from release 0.2, a write whose query has met only those may wait out its deadline though a notary has since shown a newer record.
- After a stop with no fingerprint, a node of 0.2.0 whose digest is forged gathers from itself, and only the digest checks it.
- The simulator's judge of watches restarts its 2 s at each command, so only a scripted run covers lateness across commands.
- A long scan may outlast a stopping node's wait.

## Never tried

The systemd units on a real host, the Go and Java examples under faults, Go against a retired node's certificate, and moves or an upgrade at the customer's size and rate.

## Seen, and no broken promise

- After a `rebalance --racks` that has not finished, a salvage goes by the racks' old names, and `pawl status` shows the new. The old ones are those by which the writes were made.
- `pawl_shard_state` says `halted` during a reset, which in three trials lasted 0.2 to 0.9 s, so a scrape just then fires `PawlShardHalted`. The shard does wait for the operator, and a node cannot tell whether the command still runs. A stop and a resume do the same.
- An `addresses.toml` that is half edited ends `stop`, `resume` and the like, and a move that is just signing a manifest. Those must read the folder again, and can be run again.
- A proxy that can reach only nodes that are notaries alone serves nothing, since it never dials them.
- Scans in a pipeline take 2.8 s each to fail at a silent cluster, so a `SET` behind four waited 11 s for its refusal.
- A revoked password's stranded write did not come back in a resume that was given the old disk, nor in a salvage from true disks. It [does in a salvage with that disk](bug-removed-users-write-lands.md#what-is-still-open).
- A deleted segment is truncated in steps, so a copy of a running node's folder can have a file that is cut short. The manual allows only snapshots.

## From the testing of offers, leases and the list of epochs

- On busy cores, a salvage of 16,384 shards with 10,000 commands on record took 120 s, and one `stop` lost sight of four nodes. On four cores of their own, with 20,000 registers and one old disk, it took 10.8 s with 1,400 entries in the log and 9.8 s with none, in one run each.
- On starved cores, one plain write of a hot key ran out of time in `move-in-outage`. That was before [the fix of the write loops](chance-failures.md#write-loops).

## From the testing of unread files and called-off writes

- Without leases, held peeks wait for a read of one fixed key. If a user can write that key, a caught write of it could hold up the peeks of a shard that only reads.
- A node dials its peers ahead only once, even if they are down then.

## From the testing of stops, restores and contested keys

- On narrow links, watches took over 2.5 times the link's time to load, and two of four runs had not ended after 45 s.
- In floods with cuts, 16 requests took over 2 s. One storm did not heal in time, with a node's clock at 0.02 times its rate.
- A catch-up of 24 MB at 3 Mbit/s under steady deletes took about 210 s and 72 MB.
- `user add` had 31% of a hot key's writes refused, in one run.
- After an upgrade, a proxy of 0.4.1 says only that there are too few replicas, and does not name the format.
- Shards that are stuck may use up the window of the sweep for abandoned writes.

## From the scripts that failed now and then

- Every recovery loop dials its peers as the node starts, and nothing paces dials or backs them off. Behind one slow relay, nine nodes of 32 cores [never stopped redialling](bug-scripts-depend-on-cores.md). A large cluster of such nodes has not been tried on a real network.
- While a salvage waits for a narrow link, the status and recovery loops of eight nodes keep one or two cores busy.

## From the last testing of 0.5.0

None of these is traced.

- On nine nodes 70 ms apart, with no `--round-trip-ms`, about 4% of the writes and a few reads failed in rolling restarts and a rack's loss. On overloaded cores most requests failed in moves, and healing took up to 27 s.
- One `HMSET` got `TRYAGAIN` in a rolling restart of five nodes. Some replies came after 2.4 s, and deletes were still listed after 114 s in storms with salvages.
- A node that returns on an older disk during `salvage --yes` is accepted, though the command has seen its better one.
- node-redis's offline queue may send a write after the caller's own deadline.
- `PawlWrongPasswords` may count a good password at a node that is cut off, and the 64 KB that a node reads ahead are outside the budget of slow clients.

## From the testing of receipts and histories

- Once in 18 restores of nine nodes with leases, on busy cores, a node that had not been restored still refused reads 10 s after its start.
- `init` from a copy of the folder that was made before the first `init` is not refused, if every disk is blank.
- A manifest that arrives in an introduction may skip the check of its sender's list of users. That is from reading.
- `resume --accept-old-folder` says twice that it is waiting for a node, and waits twice. A `stop` from an old folder says that it has stopped the cluster.
- `certificate --host` with a load balancer's name is taken for a move if that node is off, unless another node has the name.

## From the testing of 0.5.0 and of its first fixes

- Two of about 40,000 new seeds fail on `c68e8da6`, and neither was traced. In 7038563, a salvage past the bound opens without a record of version 1 that a source had. In 7028553, four nodes of one cell start afresh after a salvage, and stay in recovery for 10 s.
- After a killed `reset` and a lost folder, the refusal names the only intact disks, and first advises moving their state aside.
- The keeper may replace a running node of another history.
- `import --restore deleted` overwrites `LOST` keys, after which `pawl lost --export` no longer offers their candidates.
- A node that accepts a connection and hangs up counts as off for a salvage. A disk that a salvage first saw with unread files may come back older unnoticed.
- A watcher that pauses for 2.5 s between the parts of a long reply gets "too many requests" from an idle cluster. It misses nothing.
- Cluster clients got `TRYAGAIN` for up to 2 s after a silent node returned. Eleven writes were refused under wrong clocks, and were not traced.
- A redo of the last salvage also demands a dead machine's disk from an earlier, correct one. Foreign files are deleted after a day. A summarised log of epochs forgets what a salvage lacked. A lacked node that returns on an older snapshot counts as in sight.
- A node that returned after some shards had shrunk and others had grown once peaked at 700 MiB, with a quota of 450. Five other clusters did not repeat it.
- With a new proxy and old nodes, the first two connections after each reset were refused. In one storm, `salvage --no-redo --yes` blamed unreadable files on a node that waited for `readmit`.
- Seed 12657 fails, and passed on 0.5.0. A third salvage past the bound opens with a plain record, though an outdated source held version 1. By the trace, another outdated source held a later record of that key. The objection names only the later holder, and the simulator excuses only those that it names. So the real command should refuse, and the fault is probably the simulator's. That was not confirmed, and nothing was changed. Seed 7038563 fails the same assertion.
- Once, on an early build of the fixes, a proxy gave no `OK` for 10 s to the first write of `reset_condition_outlives_its_repeat`. About 250 later runs did not repeat it.
