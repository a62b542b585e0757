# The recipe for etcd's put could take effect twice

**Found by** independent testing.

**How it showed.** A client's `PAWL.SET` landed, and its reply was lost. Another client read it, and wrote the next version. The first client's repeat got `STALE`, so by the guide it wrote again, and undid that.

**The cause.** The guide did not tell `STALE` to a first try from `STALE` to a repeat.

**The fix.** It now does.

**The test** is `test_the_stand_in_for_a_put_ends_as_one_put_does_in_etcd` in [test_migration.py](../testing/clients/test_migration.py). It follows the guide's sentences through lost replies and a rival, and compares the value and the count of writes with a real etcd's. Two of its six cases fail if the guide says to write again.
