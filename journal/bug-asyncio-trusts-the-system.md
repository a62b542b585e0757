# `redis.asyncio` had no settings that keep an impostor out

**Who found it.** A reading of the code.

**How it showed.** With `ssl_ca_certs`, the client sent its password to a server whose certificate the system trusts.

**What caused it.** The library always loads the system's authorities, and its cluster client takes no connection class. The guide said only that it had no settings.

**How it was fixed.** `examples/pawl_tls.py` has a connection class for it, and a function that gives that class to a cluster client before it connects.

**What that cost.** Both rely on names inside redis-py 8.2. With a release that ignores them the client cannot reach the real nodes, so it will be noticed.

**Which test shows it.** The cases for `redis.asyncio` in `testing/clients/test_impostor.py`, one of which is a control.
