"""Node 4 is off, and large packets from its peers do not reach node 3, which lacks some records. A reset leaves the shard frozen.

With --salvage, the command is a salvage after a power cut. In the control no packet is lost.
"""

from rig import CONTROL, flag, ip, main, say, sh, until


def scenario(rig):
    # Otherwise the router would see many segments as one packet, which no wire does.
    for node in range(5):
        sh(*rig.machine(node), "ip", "link", "set", "eth0", "gso_max_segs", 1)
    rig.form()
    rig.load(2000, 800)
    if flag("salvage"):
        rig.power_cut(None, 3)
    if not CONTROL:
        rig.rule(f"ip daddr {ip(3)} ip saddr & 0.0.0.255 == 0.0.0.2 meta length > 1400 drop")
    if not flag("salvage"):
        rig.put(0, "large", 1, "x" * 4000)
    rig.kill(4)
    words = ["salvage"] if flag("salvage") else ["reset", "other", "x", "--version", 1]
    command = rig.begin(*words, "--yes")
    has_ended = until(lambda: command.poll() is not None, 40)
    reply = rig.ask(1, "GET", "key1", seconds=2)
    say(rig.log(words[0])[-300:], reply[:70])
    return not (has_ended and command.returncode == 0 and reply.startswith("1:1:"))


main(scenario)
