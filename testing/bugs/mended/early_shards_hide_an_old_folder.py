"""On a machine that had not made the stop, `resume` from an old folder opened shard 0 while it waited for the nodes of shard 1.
Those had the later disks, and came too late to prevent it.

The control keeps the newest folder.
"""

from mended.new_machine_resumes_old_folder import go_back_without, serves_retired
from rig import main, say, until

LATE = [5, 6]


def scenario(rig):
    go_back_without(rig, LATE)
    resume = rig.begin("resume")
    until(lambda: "Back in service" in rig.log("resume"), 10)
    was_served = serves_retired(rig)
    rig.start(*LATE)
    say(f"pawl resume: exit {resume.wait(100)}:", rig.log("resume"))
    return was_served or serves_retired(rig)


main(scenario)
