# Leads that nobody has followed to the end

The README lists [the bugs that are known](../README.md#known-issues). These are only suspected. Each was seen once or read in the code, and has not been shown on real nodes or ruled out.

## Seen, and not repeated

- While full volumes of other nodes keep shards from healing, `pawl status` shows the disks' alarms, but also says that there is nothing to do.
- On starved cores, clones took 10 s to read disks of 4 MB.
- On a starved machine, healing took 13 to 24 s, three restarts with 16,384 shards took 50 s, and new proxies in a crowd got `TRYAGAIN` with one node paused.
- A proxy did not serve for two minutes, 1,711 library requests failed on 10 nodes, and a slot map was incomplete in 1 of 160 starts. These were before the fixes of the client's links.
- In a trial of notaries that keep every value, at the full size and with every value at 4 KB, 58 reads went unsent while an undeclared rack was off. That was not traced.

## Only read in the code

- Another node's volume that is mounted under a running node keeps its room until that node is restarted.
- `pawl status` may advise a resume that is refused, if a vouch was recorded and not delivered, and a salvage's fence followed it.
- An observer's folder shows a node that has a new address as unreachable in its first `pawl status`, and a running `rebalance` does not take up such an address.
- `pawl dev` aborts, with no planned stop, if its standard output is a file on a full disk.
- Two replicas that each have a segment that can never be read count as failing until they serve, which may block `resume` although another disk matches.
- A disk is taken for hung after 2 s, which a starved machine or a pause in mid-flush may also bring about.
- A salvage lifts a whole shard at once, so the log passes its bound for a moment.

## Never tried

A missing flush on one machine, the systemd units on a real host, the Go and Java examples under faults, and moves or an upgrade at the customer's size and rate.

## Seen, and no broken promise

- A node whose calendar is faked to before 1970 aborts at its next HTTP request, inside `hyper`, which reads the date even when told to send none. Linux cannot be set to such a time, and a host that lies about it could as well kill the node.
- With the machine starved of CPU, three members that waited for `pawl readmit` once went back to recovering for about a second, and `pawl status` said meanwhile that there was nothing to do. That failed the audit's `readmission` on safe-notaries. The cause was not found.
