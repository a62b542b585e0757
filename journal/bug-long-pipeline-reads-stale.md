# A long pipeline's last read ran ahead of its first write

**Found by** independent testing.

**How it showed.** A redis-py cluster pipeline had a rotation, 20,000 other writes and then a read. Two nodes were paused for 2 s. The rotation got `OK`, and the read got the retired version.

**The cause.** A bar ended after 2.8 s even if the socket had been full all that time, since a connection that many callers share may never empty.

**The fix.** That limit does not apply to a connection whose library lends it to one caller at a time. redis-py, Jedis and go-redis do, and are known by their `CLIENT SETINFO`. Only redis-py was tried.

**The cost.** Such a connection's key stays barred for as long as its pipeline goes on.

**The test.** `a_bar_reaches_the_end_of_any_pipeline_on_a_connection_that_has_one_caller` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), with a mutation.
