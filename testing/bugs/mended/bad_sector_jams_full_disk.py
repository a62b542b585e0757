"""A full disk does not free itself if one of its segments cannot be read, though memory has all that it holds.

With --control every read succeeds.
"""

from rig import CONTROL, main, say, until


def has_checkpoint(folder):
    """A checkpoint is whole once no earlier segment of the log is left."""
    return "checkpoint" in min(it.name for it in folder.glob("*.seg"))


def scenario(rig):
    rig.form(shards=1)
    rig.give_small_disk(4, 200)
    rig.load(8000, 4000, version=1)
    assert until(lambda: has_checkpoint(rig.state(4)), 60)
    before = set(rig.state(4).glob("*.seg"))
    # This garbage is too little for another checkpoint.
    rig.load(1000, 4000, version=2)
    if not CONTROL:
        paths = [word for it in set(rig.state(4).glob("*.seg")) - before for word in ("-P", it)]
        words = ["strace", "-f", "-p", rig.running[4].pid, *paths, "-e", "trace=read", "-e", "inject=read:error=EIO"]
        rig.others.append(rig.spawn("strace", words))
        assert until(lambda: "attached" in rig.log("strace"), 30)
    rig.fill_disk(4)
    rig.load(500, 4000, version=3)
    # Node 4 is now needed for every write.
    rig.kill(3)
    writes = all(until(lambda key=f"key{it}": rig.ask(0, "PAWL.SET", key, 9, "x" * 4000) == "OK", 20) for it in range(400))
    say(f"writes work: {writes}")
    return not writes


main(scenario)
