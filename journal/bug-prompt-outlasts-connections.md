# After its prompt, a reset called running nodes off

**Found by** independent testing.

**How it showed.** Two nodes restarted in turn, and recovered, while `pawl reset` waited for its yes. It then refused, and advised starting them.

**Cause.** Its one poll after the prompt used the connections from before it. A failed connection is dialled again only at the next poll.

**Fix.** After every prompt, a command polls until each such connection has been dialled again. `salvage` and `readmit` still take their first step by the survey that they showed.

**Cost.** If a node is off, the command takes a second longer.

**Test.** `testing/bugs/mended/reset_calls_running_nodes_off.py`. It covers `reset` only.
