# Packages and the Helm chart

**The problem.** Pawl could be installed only by building it in a clone and copying files by hand, and `cargo package` failed.
The usual packaging is also wrong for Pawl. It restarts a service on upgrade, and nodes that restart together halt their shards.

## Static programs

| Option | Outcome |
|---|---|
| musl | Not tried, since the toolchain at hand had no such target |
| glibc, with `+crt-static` | Chosen. With both programs, the .deb is 6.3 MB, the tarball 10.6 MB and the image 10.8 MB |

From 2.34, glibc has `files` and `dns` built in, so a static program resolves names in an empty root folder. But it still obeys `nsswitch.conf`, and
tries to load any other module that is listed. With `hosts: resolve` there and no such module, none of nine nodes reached another, and `pawl init` failed.
So a static program calls `__nss_configure_lookup` to use only those two. The chart's tests keep that `nsswitch.conf`.

A wrong guess: that the programs need no file at all. In a static build, `rand` reads `/dev/urandom`, and the proxy panicked in a root folder without `/dev`. Every container runtime provides one.

The image is made with `umoci`, which needs neither root nor a daemon. The .deb is made with `dpkg-deb` alone, since `debhelper` adds restarts by default.
`needrestart` restarts services whose programs were replaced, so the package opts out of it.

## The chart

The options that lost were judged by reasoning, and not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Pods | A StatefulSet for each node | One for all | One template would mount every node's keys in every pod, could not hold node I to its zone, and could retire only the last node |
| Upgrades | `OnDelete`, and a script that evicts | `RollingUpdate` | That ignores the disruption budget, and with a set for each node it would restart all at once |
| Budget | `minAvailable`, of all but one | `maxUnavailable: 1` | That counts the sets that it finds through existing pods, so a node whose pod is missing is not missed |
| Names | A Service for each node | One headless Service | A restarted pod keeps its address, so no DNS cache delays its return |
| Readiness | `/readyz/disk` | A stricter `/readyz` | Load balancers use `/readyz`, and a node whose disk is behind or failing serves its clients well |
| Liveness | None | `/healthz` | One stall could restart many nodes |
| Ports | `pawl plan --same-ports` | A new default | Scripts and firewalls that follow the last release's guide expect P+3I. `pawl add` sees from the addresses which kind a plan is, so no format changes |
| Proxy | A sidecar, or a DaemonSet that is off by default | A DaemonSet that is on | Its port has no password, and some network plugins ignore NetworkPolicy |

The budget is stricter than the bounds: a cluster with quorums by rack could lose a whole zone. A budget cannot say "any one zone".

## Charts that are applied from Git

Both guards against wrong values used `lookup`, which is empty under `helm template` and Argo CD. A shifted `retired` entry then scaled a live node to 0. And the nodes had only Helm's annotation against deletion.
They now have those of Argo CD and Flux too. Where the chart sees no cluster, a retired entry must give its number. Demanding that everywhere would have broken values that Helm can check by itself. Only the rendered chart was tested.

A node's waits at an exit add up to 33.6 s in the most distant plan. Its unit allowed 25 s, and its pod the default of 30. Both now allow 40.
