"""A full disk must free itself, though another program takes the room that it has just taken out of its reserve.

Node 0's disk fills with garbage on it, and node 4 is off. In the control nobody takes that room.
"""

import shutil
import subprocess
import threading
import time

from rig import CONTROL, main, say, until

COUNT, SIZE, WRITES = 2000, 4000, 300


def scenario(rig):
    rig.form(shards=8)
    rig.give_small_disk(0, 64)
    rig.load(COUNT, SIZE)
    rig.load(COUNT * 2 // 5, SIZE, version=2)
    time.sleep(2)
    rig.kill(4)
    slowing, was_lent = rig.spoil_flushes(0, "delay_enter=20ms"), threading.Event()
    rig.fill_disk(0)

    def take_the_room():
        if until(lambda: shutil.disk_usage(rig.state(0)).free > 0 and (rig.state(0) / "segment.draft").exists(), 60, 0.001):
            if not CONTROL:
                rig.pause(0)
                subprocess.run(["dd", "if=/dev/zero", f"of={rig.state(0)}/more", "bs=4k"], capture_output=True)
                rig.wake(0)
            slowing.terminate()
            was_lent.set()

    threading.Thread(target=take_the_room, daemon=True).start()
    began, done = time.monotonic(), 0
    while time.monotonic() < began + 60 and done < WRITES:
        done += rig.ask(2, "PAWL.SET", f"key{done}", 3, "y" * SIZE) == "OK"
    say(f"{done} of {WRITES} overwrites went through")
    assert was_lent.is_set(), "the disk never used its reserve"
    return done < WRITES


main(scenario)
