"""Nine nodes are 90 ms apart, and all begin SETs and DELs of one key at once. Some of the first run out of time.

On idle cores that happens in about half of the new clusters, and not to a later key. So it forms new ones until it has.
In the control all are SETs.
"""

import subprocess
import sys

from mended.hot_key_starves_distant_writers import scenario
from rig import CONTROL, HELD, flag, main

if not (CONTROL or flag("once")):
    for _ in range(59):
        if (code := subprocess.call([sys.executable, "-B", *sys.argv, "--once"])) != HELD:
            sys.exit(code)
    sys.argv.append("--once")
main(lambda rig: scenario(rig, ms=90))
