"""One node whose disk hung on a read at start-up kept `resume` from opening any shard.

The other four have the right disks, and are a write quorum. In the control that node is off.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "one")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(0, 1, 2, 3)
    if not CONTROL:
        paths = [word for it in rig.state(4).glob("*.seg") for word in ("-P", it)]
        assert paths, "node 4 has no log"
        calls = "read,pread64"
        rig.start(4, under=["strace", "-f", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=800s"])
    rig.await_listening(*rig.running)
    resume = rig.begin("resume")
    until(lambda: resume.poll() is not None, 60)
    say(f"pawl resume: exit {resume.poll()}, having said {rig.log('resume')[-300:]!r}")
    if resume.poll() != 0:
        return True
    assert not rig.ready(4), "the disk did not hang"
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    say("PAWL.GET ->", reply)
    rig.put(0, "key", 2, "two")
    return reply != [1, "one"]


main(scenario)
