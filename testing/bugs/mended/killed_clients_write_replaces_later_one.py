"""A program is killed just after it has sent a SET to its proxy. The proxy goes on, and replaces a later acknowledged write.

The proxy's packets are held for 1.5 s, and the program dies after 0.2 s of that. With --control it dies after 1.2 s,
and the proxy calls its write off. With --tcp the proxy listens on a port, and not on a Unix socket.
"""

import signal
import subprocess
import sys
import time

from rig import CONTROL, Error, flag, main, say, until

PROGRAM = """
import socket, sys
sock = socket.socket(socket.AF_UNIX if "/" in sys.argv[1] else socket.AF_INET)
sock.settimeout(3)
sock.connect(sys.argv[1] if "/" in sys.argv[1] else ("127.0.0.1", int(sys.argv[1])))
for line in sys.stdin:
    sock.sendall(line.encode())
    print("sent", flush=True)
    print(sock.recv(999).decode().strip(), flush=True)
"""


def scenario(rig):
    rig.form()
    rig.machine(50)
    network = rig.relay([50], rig.nodes).process
    rig.others.append(network)
    if flag("tcp"):
        rig.remote_proxy(50, place := 6400)
    else:
        place = rig.root / "near.sock"
        rig.proxy("near", on=rig.machine(50))
    standby = rig.proxy("far", on=rig.machine(51))[1]
    assert until(lambda: standby("SET", "other", 1) == "OK", 10)

    for attempt in range(3):
        key, words = f"fence-{attempt}", [*rig.machine(50), sys.executable, "-c", PROGRAM, place]
        program = rig.spawn("program", words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        rig.others.append(program)

        def send(command, program=program):
            print(command, file=program.stdin, flush=True)
            assert program.stdout.readline() == "sent\n"

        assert until(lambda key=key, program=program: send(f"SET {key} first") or program.stdout.readline() == "+OK\n", 10)
        network.send_signal(signal.SIGSTOP)
        send(f"SET {key} old")
        began = time.monotonic()
        time.sleep(1.2 if CONTROL else 0.2)
        program.kill()
        program.wait()
        time.sleep(0.1)
        assert standby("SET", key, "new") == "OK" and standby("GET", key) == "new"
        time.sleep(max(0, began + 1.5 - time.monotonic()))
        network.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        found = standby("GET", key)
        say(f"'new' was written and read after the program had died. Now the key has: {found}")
        assert not isinstance(found, Error)
        if found != "new":
            return True
    return False


main(scenario, seconds=60)
