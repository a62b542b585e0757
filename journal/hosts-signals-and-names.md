# Hang-ups, IPv6 and core dumps

Independent testing tried situations from other systems' bug reports. The first two below showed in a run, and the others were found by reading.

## SIGHUP

It ended a node, and sent to all five it halted the cluster. A clean exit would halt it just the same, and a node has nothing to reload. So nodes and proxies ignore it.
`pawl dev` still takes a closed terminal for a planned stop, unless it was started under `nohup`.

## Names with only IPv6 addresses

A node whose host was a name listened on `0.0.0.0`, so such a cluster never formed.

| Option | Why, or why not |
|---|---|
| Look the name up in `pawl plan` | The machines may not exist yet |
| Look it up when the node starts | A machine often resolves its own name differently from its peers, and a slow resolver would delay the start |
| Let `0.0.0.0` mean both families | It would open IPv6 ports on running clusters whose firewalls never had to cover them |
| **Write `[::]` for a name, and take both families on it** | Chosen. A kernel that has no IPv6 gets `0.0.0.0`, which no test covers |

Nodes and the operator dialled only a name's first address, which fails where its IPv4 address has no route. They now try each in turn, as the library does.
They stop at a refusal, so that a dead IPv6 route does not slow the redial of a node that is restarting. `pawl bench` still uses only the first address.

## Core dumps

The units set `LimitCORE=0`, but the kernel ignores that limit when cores are piped to a program. An empty `coredump_filter` would leave out the memory but not the registers, which can hold a key.
So both programs mark themselves as not dumpable, first thing. That covers the operator's commands, which hold the signing key.
The cost is that only root can trace or profile them. Tests that do so use a user namespace if they are not run as root.

## The proxy's socket

systemd removed `/run/pawl-proxy` at each restart, so a container that had mounted it kept a dead folder. The unit now preserves it. This has not been tried under a running systemd.

**The tests** are [`signals.rs`](../tools/cli/tests/processes/signals.rs) and [`ipv6_only_names`](../testing/bugs/mended/ipv6_only_names.py).
