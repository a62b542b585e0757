# The runbook's upgrade left the old build let in

**Who found it.** Independent testing.

**How it showed.** The steps installed only `pawl-node`. The operator's old `pawl require-format` then required its own format, and reported success.

**What caused it.** The default format was the program's own, whatever the nodes spoke.

**How it was fixed.** The runbook installs `pawl` too, and names the format, which 0.2.0 refuses. From this release on, the default is refused if a node speaks a higher format.

**What that cost.** Nothing. The program of 0.2.0 cannot be changed, and still succeeds if no format is named.

**Which test shows it.** The scenario that `testing/upgrade/run` plays runs the older program's command once every node is upgraded.
