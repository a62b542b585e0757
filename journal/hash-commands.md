# Hashes and conditions, as clients see them

A key version and its fence were two registers, and a reader saw 1,996 of 2,000 rotations half done. The core now changes one register atomically.
This page is about the commands on top of that. None of these choices was timed: each was settled by reasoning, or by a test.

## Which replies

Valkey 9.1 is the specification. `testing/clients/test_valkey.py` sends each command to no value, a string and a hash, and then takes a random walk.
It compares the bytes under RESP2 and RESP3, and what redis-py and ioredis give their programs. Only the wording of syntax errors may differ. Valkey has no `DELEX`, so that has only our own tests.

`PAWL.HGETALL` gives the version and then a nested `HGETALL` reply. A flat array would have had no map under RESP3, and `PAWL.GET` already has this shape.

## Limits that assumed 4 KB

| Place | What 16 KB would have done | Now |
|---|---|---|
| The request parser | Refused a field over 4,096 bytes, and a hash of over 511 fields, so a legal hash could not be replaced | A hash command has the hash's limits. The command is looked up only once an ordinary limit is passed |
| A call from the proxy | A long `HDEL` would pass the limit on a frame, and the node would close the connection that all the proxy's clients share | One command names no more than a hash could hold. A test sends the longest calls |
| `HMGET` | Naming one large field 3,000 times asks for 48 MB, and 256 such commands can end at once | A reply has at most 64 KB of values |
| A page of recovery | It always covered 96 keys, so 1.6 MB where its timeouts expect 0.4 | It always covers 24, and goes on to 0.4 MB |
| A reset | Rebuilt its record as a string, and would have panicked | It keeps the kind |

## Who wrote it

A record names a password by a number, and only nodes have the list of users.

- **Give the list to the library.** Every reader would learn every user's name, and the list has up to 4 MB.
- **A call that turns a number into a name.** That is a second request, and no key's prefix guards it.
- **A read that the library always relays, and to which the node's session adds the name.** This was chosen. It is checked as any read is, and the coordinator sees an ordinary one.

## Commands that are sent again

A cluster client sends a command again after `TRYAGAIN`. Behind an uncertain write that is harmless for a plain `SET`, which outranks it. A condition would instead report on a value that the earlier write may yet replace.
So conditions and changes of fields are refused there as reads are, in words that no client retries.

After a lost reply no server can tell a second `SET NX` from a rival's, so its winner is told nil. Answering `OK` when the value is the same would give two winners to rivals that both write `1`.
The documents say to turn retries off, and to add `GET`. `test_resending.py` shows both replies.

## Exports

A hash is a JSON object, since people write those by hand. Tools such as `jq -S` sort its members, so the checksum is a sum over the fields, and `--restore changed` ignores their order.
An import refuses a name that is given twice, where a map would silently have kept the last.

`SCAN ... TYPE` reads each key that matches. Putting the kind in listings would have needed a rule for members that differ in it, for an option that is rarely used.
