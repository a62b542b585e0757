"""A proxy that is paused just after it has read a pipeline begins its writes when it wakes, over later ones.

A client sends 200 SETs of different keys to a local proxy, which is stopped a moment later. The client has no reply for 3 s,
closes its Unix socket, and writes `new` to each key at a node. The proxy wakes 2 s later. In the control it is stopped first.
"""

import signal
import time

from rig import CONTROL, main, say, until

PROXIES, KEYS = 12, 200


def scenario(rig):
    rig.form()
    for attempt in range(4):
        proxies = [rig.proxy(f"{attempt}-{it}") for it in range(PROXIES)]
        keys = [[f"{attempt}:{proxy}:{it}" for it in range(KEYS)] for proxy in range(PROXIES)]
        for _, client in proxies:
            assert until(lambda client=client: client("SET", "warm", 1) == "OK", 20)
        for index, (process, client) in enumerate(proxies):
            pipeline = b"".join(client.pack("SET", key, "old") for key in keys[index])
            if CONTROL:
                process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            client.sock.sendall(pipeline)
            due = time.perf_counter() + (index + 1) * 20e-6
            while time.perf_counter() < due:
                pass
            process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        node = rig.client(1)
        for (_, client), own in zip(proxies, keys, strict=True):
            client.close()
            assert node.many([("SET", key, "new") for key in own]) == ["OK"] * KEYS
        time.sleep(2)
        assert all(node("MGET", *own) == ["new"] * KEYS for own in keys)
        for process, _ in proxies:
            process.send_signal(signal.SIGCONT)
        time.sleep(2.5)
        say("keys that went back to `old`, by proxy:", undone := [node("MGET", *own).count("old") for own in keys])
        if any(undone):
            return True
        for process, _ in proxies:
            process.kill()
    return False


main(scenario)
