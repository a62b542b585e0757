"""A versioned write whose future was dropped goes on into the next era, and undoes a reset that began after the drop.

The program is dropper.rs, which Cargo builds as an example beside $PAWL.

With --control the network holds the write for longer than the library's deadline, so the library has ended it by then.
"""

import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, PAWL, main, option, say

ROUND_TRIP_MS = option("round-trip", 0)
DROPPER = Path(PAWL).with_name("examples") / "dropper"


def scenario(rig):
    rig.form(flags=["--round-trip-ms", ROUND_TRIP_MS] * (ROUND_TRIP_MS > 0))
    rig.machine(50)
    network = rig.relay([50], rig.nodes).process
    command = [*rig.machine(50), DROPPER, rig.dir]
    program = rig.spawn("program", command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    rig.others += [program, network]
    assert program.stdout.readline() == "connected\n"

    def rotate(*words):
        print(*words, file=program.stdin, flush=True)
        return program.stdout.readline().strip()

    in_time = 0
    for attempt in range(6):
        key = f"key-version-{attempt}"
        assert rotate(key, 7, "key-seven", 5000) == "Ok(())"
        assert rotate(key, 700, "mistake", 5000) == "Ok(())"
        network.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        assert rotate(key, 701, "mistake-again", 50) == "dropped"
        say("the program gave up on version 701 after 50 ms, and dropped its future")
        assert rig.tell("reset", key, "key-eight", "--version", 8, "--yes") == 0
        assert rig.ask(0, "PAWL.GET", key, seconds=5) == [8, "key-eight"]
        assert rig.ask(0, "PAWL.SET", key, 9, "key-nine", seconds=5) == "OK"
        if CONTROL:
            time.sleep(2.2)
        held = time.monotonic() - began
        network.send_signal(signal.SIGCONT)
        time.sleep(2)
        found = rig.ask(0, "PAWL.GET", key, seconds=5)
        say(f"version 9 was acknowledged after the reset. The network held packets for {held:.2f} s. Now: {found}")
        if found != [9, "key-nine"]:
            return True
        in_time += CONTROL or held < 1.55 + 0.024 * ROUND_TRIP_MS
    assert in_time >= 2, "this machine's resets are too slow to tell: give --round-trip=40"
    return False


main(scenario, seconds=70)
