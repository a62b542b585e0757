# The reordered pipelines that are left

[The check of the proofs](proofs-checked.md) listed four ways in which a stock client's read runs ahead of its write. [ioredis's](bug-ioredis-read-overtakes.md) is mended. This page has the other three. Nothing new was built for them, and independent testing has not judged these arguments.

## A new map splits a pipeline

Suppose that a slot's map names node A at one time and node B at another, and that both are serving. A cluster client looks up its write in the first map and its read in the second. The read reaches B and is answered, and the write then reaches A.

In a second run, one plain client reads at B, and afterwards another writes at A. The nodes get the same bytes at the same times, since a cluster client fetches its map on other connections. Any node must serve a plain client, so both commands succeed in both runs.

So a fix must give up one of these:

| Give up | Cost |
|---|---|
| That a map ever changes | A dead node's slots are never served |
| That it changes while the old node serves | No node can tell a dead peer from one that only it cannot reach. And a node that has returned is serving while a client still holds the map that avoids it |
| That cluster clients share a port with plain ones | A fourth port on every node, and an owner of each slot on which a quorum agrees, so that A refuses before B answers. That is a new protocol, and was not tried |

## A client that gives no sign of a library

It is told that its write did nothing, its read returns what is then in force, and its repeat is a new write. Every reply is true. A tab in the refusal would only stop a repeat by a program that splits errors at a space, and it [crashed such programs](one-primary.md#a-tab-for-every-client) when it was tried.

## redis-py's cluster client at a proxy

This one can be mended, by giving redis-py the tab at a proxy as at a node. Every plain redis-py client of a proxy would then lose `TryAgainError`, which the manual promises. That is the recommended way to connect, and the wrong answer takes a cluster client that the manual advises against, without its documented settings. So it was left.

A second address in the proxy's map would tell the two apart, but would not pass a forwarded port.
