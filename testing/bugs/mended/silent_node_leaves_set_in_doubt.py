"""A plain SET through the proxy must not be UNCERTAIN because its node has just gone silent, while the shard takes writes.

In the control it is a PAWL.SET, which goes to a second node.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    _, client = rig.proxy("proxy")
    for node in rig.nodes:
        key = f"key{node}"
        # After this the proxy has no doubt of its node.
        assert until(lambda: client("SET", "warm", "up") == "OK", 30)
        rig.pause(node)
        reply = client("PAWL.SET", key, 1, "value") if CONTROL else client("SET", key, "value")
        rig.kill(node)
        say(f"with node {node} silent: {reply}")
        if reply.startswith("UNCERTAIN") and rig.ask((node + 1) % 5, "GET", key, seconds=20) is None:
            return True
        rig.start(node)
        assert rig.await_ready(*rig.nodes, seconds=30)
    return False


main(scenario)
