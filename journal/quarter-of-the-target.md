# A quarter of the target, on separate machines

## The question

Does the main job hold when each node has its own cores, disk and network, at the target's density? One machine cannot say. It has held 32 million registers a node with few clients, and [40,000 clients](covers.md#whole-runs) with few registers at 20,000 requests a second.
There the clients and the nodes took each other's cores just when a zone returned.

The smallest cluster that answers it has 25 nodes of four cores in three zones, with 125 million registers, 420,000 requests a second and 40,000 instances of the library. We want to know:

1. Is read p99 within 1.3 times that of a Valkey cluster with no replicas?
2. Does a zone lose power and return with old disks, with no failed read or `PAWL.SET`?
3. When an undeclared rack with three of five replicas does that, does every shard serve within 10 s?
