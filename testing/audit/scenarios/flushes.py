"""Watches a node's flushes with strace. A kill cannot show a missing one, since the page cache outlives the process."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from host import wait_until
from trial import scenario


@scenario("A node flushes what it loads before it serves", "w4")
def copied_disk(trial, host):
    """A node restarts on a copy of its own state. A power cut would empty the copy, unless the node flushes it."""
    install_strace()
    [node] = trial.pick(1)
    state, trace = host.state(node), trial.folder.path / "flushes.log"
    trial.require(wait_until(lambda: len(segments(state)) >= 4, 60), "the load fills several segments")
    host.kill([node])
    host.restore([node], host.snapshot())
    copied = segments(state)

    # With -D the node is still our own child, and strace ends when it does. With -z only successes are listed.
    host.start([node], under=["strace", "-D", "-f", "-y", "-z", "-e", "trace=fsync,fdatasync", "-o", trace])
    trial.require(wait_until(lambda: host.ready(node), 30), "a node recovers from a copy of its state")
    flushed = set(map(Path, re.findall(r"sync\(\d+<(.+?)>", trace.read_text())))  # A call may span two lines.
    kept = copied & segments(state)  # Compaction may have taken the oldest already.
    trial.require(len(kept) > 1, "the node keeps more than its newest segment")
    missed = kept - flushed
    trial.expect(not missed, f"a serving node has flushed all it loaded, but {len(missed)} of {len(kept)} were not")
    trial.expect(state in flushed, "a serving node has flushed its state folder")

    host.kill([node])  # Tracing slows a node, so it ends before the ten seconds begin.
    host.start([node])
    trial.heal()


def segments(state):
    return set(state.glob("*.seg"))


def install_strace():
    if shutil.which("strace"):
        return
    if not shutil.which("apt-get"):
        raise SystemExit("copied-disk needs strace. Install it, or choose other scenarios with --scenario.")
    apt = ["apt-get", "-qq"] if os.geteuid() == 0 else ["sudo", "apt-get", "-qq"]
    subprocess.run([*apt, "update"], check=True)
    subprocess.run([*apt, "install", "strace"], check=True)
