"""A node drops clients that have sent whole requests and read at once, to make room for others' waiting values.

Two disks take 0.7 s over a flush. 200 clients each pipeline a SET and 240 GETs of 4 KB. Ten more, in a process of
their own, pipeline a SET and one MGET of 200 KB of keys, whose reply is small. Everybody reads at once.
In the control the values have 40 bytes.
"""

import os
import socket
import threading
import time

from rig import CONTROL, Client, Error, main, option, say


def scenario(rig):
    rig.form(shards=4)
    rig.load(240, 40 if CONTROL else 4000)
    for node in 3, 4:
        rig.spoil_flushes(node, "delay_enter=700ms")
    begin = time.monotonic() + 4

    def crowd(name, count, commands):
        broken, tail = [], b"".join(Client.pack(*it) for it in commands)

        def work(index):
            client = rig.client(0, timeout=20)
            client.sock.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)  # SO_SNDBUFFORCE, so that no send waits.
            time.sleep(max(0, begin - time.monotonic()))
            while time.monotonic() < begin + 12:
                client.sock.sendall(Client.pack("SET", f"{name}{index}", 1) + tail)
                reply = [client.reply() for _ in range(1 + len(commands))][-1]
                if isinstance(reply, Error) and reply.startswith("BROKEN"):
                    return broken.append(reply)

        threads = [threading.Thread(target=work, args=[index], daemon=True) for index in range(count)]
        [it.start() for it in threads]
        [it.join() for it in threads]
        say(f"{len(broken)} of {count} {name} clients were dropped", set(broken))
        return len(broken)

    if (child := os.fork()) == 0:
        crowd("GET", option("clients", 200), [("GET", f"key{index}") for index in range(240)])
        os._exit(0)
    dropped = crowd("MGET", 10, [("MGET", *(str(index).ljust(400, "z") for index in range(500)))])
    os.waitpid(child, 0)
    return dropped > 0


main(scenario)
