# The migration recipes changed the meaning of data

Found by independent testing. A hash field that expired in Valkey became permanent, and database 1 was left behind. Four clients that followed the stand-in for etcd's transaction got 400 `OK`s for about 100 invoice numbers.

**Cause.** The dump checked only a key's own expiry, in one database. An equal versioned write counts as a repeat, so racers that computed the same value all won.

**Fix.** The dumps stop at expiring fields, other databases and etcd's leases, before they print a register. They mark their start and their count, so a cut dump is refused. For that, an end mark may now lack its checksum, which neither Python's standard library nor jq can compute. The transaction's value carries a unique token.

Independent testing found three more. A `put` became a `SET`, which leaves the version at 0, so the first transaction overwrote a put that it had not seen: a put now raises the version. redis-py ignores a path such as `/db1`, so `--one-database` now needs a number. And jq succeeded on the empty output of a failed `etcdctl`, after the shell had emptied the earlier dump: it now demands an input, and the file is renamed into place.

**Cost.** The dump of Redis holds the data in memory.

**Test.** `testing/clients/test_migration.py` runs the guide's own text against Redis, Valkey and etcd.
