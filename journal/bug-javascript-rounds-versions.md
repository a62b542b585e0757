# JavaScript clients read a wrong version

**Found by** independent testing.

**How it showed.** A register's version was a time in nanoseconds, 1799287200123456789. ioredis and node-redis both gave 1799287200123456512 for `PAWL.GET`.

**The cause.** A version has 63 bits, and those libraries read an integer into a number that is exact only below 2^53.

**The fix.** A node or a proxy sends those two libraries such a version as a big number, or as a string under RESP2. It knows them by their `CLIENT SETINFO`.
We did not rely on a setting, since ioredis's `stringNumbers` also makes strings of the slots in a cluster's map, which it then compares.

**The cost.** For those versions a JavaScript program gets a string or a `BigInt`. Lower versions, and other libraries, get an integer as before. A client that does not name itself is not helped.

**The test.** `test_a_large_version_is_read_exactly` in [test_libraries.py](../testing/clients/test_libraries.py).
