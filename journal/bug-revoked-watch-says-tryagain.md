# A revoked password's watch said `TRYAGAIN` through a proxy

The known issues admitted it. It did not show in 48 watches on a quiet network, and shows every time if the proxy's new connections are held up.

**Cause.** A node told the client that its password was revoked, and the client closed its connections. But it reported an outage until a read quorum had refused new ones.

**Fix.** If the password in the client's file is the one that was revoked, that one node's word is enough until some node lets the client in. An old list of users can lack a password, but cannot revoke one by mistake.

**Test.** [`revoked_watch_says_tryagain`](../testing/bugs/mended/revoked_watch_says_tryagain.py).

**What the fix broke.** Independent testing found that the verdict outlasted its password: a client that got a new one during an outage went on saying `NOPERM`. It now forgets every refusal when it dials with another password. [`new_password_called_revoked`](../testing/bugs/mended/new_password_called_revoked.py) shows it.
