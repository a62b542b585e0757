# Through a proxy, a DEL with a forbidden key deleted the others

**Found by** independent testing.

**How it showed.** `DEL allowed forbidden` deleted the first key. At a node it changes nothing.

**The cause.** A proxy does not know its user's prefixes, and sent each key by itself.

**The fix.** It reads all the keys first, and deletes only if none was refused. That needs nothing new of a node, and follows a change of prefixes at once.

**The cost.** A `DEL` of several keys through a proxy waits for the commands before it, and takes a round of reads more.

**The test.** `a_proxy_deletes_nothing_unless_its_user_may_delete_every_key` in [commands.rs](../enclave/resp/tests/session/commands.rs), and `roles_and_prefixes_hold` in [library.rs](../tools/cli/tests/processes/library.rs).
