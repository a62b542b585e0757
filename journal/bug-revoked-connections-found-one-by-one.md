# A client found out its revoked connections one by one

**Who found it.** Independent testing.

**How it showed.** On 20 nodes, a removed user's first request through a proxy got `TRYAGAIN`, and not `NOPERM`. In a crowd, the end of a rotation failed the next request of quiet proxies that had the new password.

**What caused it.** A node hangs up on a revoked password only when it is next called, and did not say why. So one request tried node after node, with pauses that doubled, until its time ran out. Meanwhile the client seemed to have enough connections, and so waited for its turns to dial.

**How it was fixed.** The node now says that the password is revoked before it hangs up. The client then closes every connection that it made with that password, and dials as one that has none. It leaves open any that has a write under way, which would otherwise be in doubt.
Nodes could have hung up on all at once, but a write that was on its way would then be in doubt too, and a whole crowd would dial at one moment.

**What that cost.** Direct format 3 has one more reply, and the library notes each write that a connection carries. Nodes of 0.2.0 do not say it.

**Which test shows it.** `one_nodes_word_of_a_revocation_ends_every_connection_with_that_password`, in `tools/cli/tests/processes/library.rs`.
