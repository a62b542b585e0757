"""The nodes have host names, and the first of two name servers dies, so that each lookup takes the resolver's usual 5 s.

`pawl get`, a new proxy, and a running proxy whose connections have all been lost must still get in,
and `pawl status` must hear every node, though one name comes a little later than the others. In the control both servers answer.
"""

import socket
import threading

from rig import CONTROL, ip, main, say, sh, until

SERVERS = ["127.0.0.11", "127.0.0.12"]
name = "node{}.pawl.test".format


def name_server(sock, is_dead):
    while True:
        query, caller = sock.recvfrom(512)
        end = query.index(0, 12) + 5
        is_a = query[end - 4 : end - 2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(ip(chr(query[17]))) if is_a else b""
        if not is_dead.is_set():
            reply = query[:2] + b"\x81\x80\0\1\0" + bytes([is_a]) + b"\0\0\0\0" + query[12:end] + answer
            threading.Timer(0.1 if b"node4" in query else 0, sock.sendto, [reply, caller]).start()


def with_own(rig, label, files):
    """The words that run a command with these files in place of those in /etc."""
    for file, text in files.items():
        (rig.root / f"{label}-{file}").write_text(text)
    mounts = "".join(f"mount --bind {rig.root}/{label}-{file} /etc/{file} && " for file in files)
    return ["unshare", "-m", "sh", "-c", mounts + 'exec "$@"', "sh"]


def scenario(rig):
    rig.nodes, first_is_dead = list(range(5)), threading.Event()
    for address, is_dead in zip(SERVERS, [first_is_dead, threading.Event()]):
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.bind((address, 53))
        threading.Thread(target=name_server, args=(sock, is_dead), daemon=True).start()
    resolver = "".join(f"nameserver {it}\n" for it in SERVERS)
    asking = with_own(rig, "client", {"hosts": "", "resolv.conf": resolver, "nsswitch.conf": "hosts: dns\n"})
    # Only the clients ask the name servers. This mount is seen by the script's own processes alone.
    (rig.root / "names").write_text("".join(f"{ip(node)} {name(node)}\n" for node in rig.nodes))
    sh("mount", "--bind", rig.root / "names", "/etc/hosts")
    (rig.root / "hosts").write_text("".join(f"{name(node)} rack{node}\n" for node in rig.nodes))
    rig.must("plan", "--hosts", rig.root / "hosts", "--shards", 1)
    for node in rig.nodes:
        rig.install(node)
    rig.start(*rig.nodes)
    rig.must("init")
    assert rig.await_ready(*rig.nodes)
    rig.must("set", "key", "value")
    _, old = rig.proxy("old", on=asking)
    assert until(lambda: old("GET", "key") == "value", 20)

    if not CONTROL:
        first_is_dead.set()
    get, status = rig.begin("get", "key", on=asking), rig.begin("status", on=asking)
    _, new = rig.proxy("new", on=asking)
    get.wait()
    status.wait()
    say("pawl status:", rig.log("status").strip())
    say("pawl get:", rig.log("get").strip())
    for node in rig.nodes:
        rig.kill(node)
        rig.start(node)
        assert rig.await_ready(node)
    is_served = until(lambda: old("GET", "key") == "value" == new("GET", "key"), 30, 0.2)
    say("the running proxy:", old("GET", "key"), "; the new one:", new("GET", "key"))
    return get.returncode != 0 or "5 of 5 nodes are up" not in rig.log("status") or not is_served


main(scenario)
