# A refused DEL was named as a key's last write

**Found by** independent testing of [offers](offers.md), before their release.

**How it showed.** A proxy's `DEL` waited in a paused node, and got `TRYAGAIN`. Another user deleted the key. When the node woke, `PAWL.INFO` named the proxy's user.

**The cause.** A `DEL` that finds no value needs no offer, and fails cleanly. But its tombstone still bore its user and time.

**The fix.** That tombstone keeps the user and time of the record that it replaces. An offer would also have done, but it costs a round trip, and could leave a `DEL` of nothing `UNCERTAIN`.

**The test** is `a_delete_that_needs_no_offer_leaves_the_last_writers_name`.
