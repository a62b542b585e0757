"""A copy that takes over a rotation writes a cluster.json that trusts a key which that rotation replaced.

The authority is a company's. Node 5 is added in mid-rotation, after step 2 gave Bob his copy. Ann finishes. Her copy is lost,
and Bob does what his refusals say. A server of this script then shows node 5's replaced key, and gets the password from `pawl get`.
With --control Bob's copy is made after the `add`.
"""

import base64
import json
import shutil
import socket
import ssl

from keyrig import copy, root, sign, through
from rig import CONTROL, PAWL, ip, main, say, sh


def heard(rig, listener, dir):
    context, got = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(rig.root / "replaced.pem")
    process = rig.spawn("get", [PAWL, "get", "k", "--dir", dir])
    try:
        got.append(context.wrap_socket(listener.accept()[0], server_side=True).recv(4096))
    except ssl.SSLError as cause:
        say("the old key's server:", cause)
    process.kill(), process.wait()
    passwords = [it.read_bytes().strip() for it in dir.glob("clients/*.password")]
    say(f"with {dir.name}'s clients folder: handshake accepted: {bool(got)}; password sent:", any(it in b"".join(got) for it in passwords))
    return bool(got)


def scenario(rig):
    rig.form()
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    through(rig)
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    bob = None if CONTROL else copy(rig, "bob")
    rig.must("add", ip(5), "--rack", "c")
    rig.nodes, before = [5], rig.nodes
    for request in ("certificate.csr", "next-certificate.csr"):
        rig.must("certificate", "--install", *sign(rig, rig.dir, request, 90))
    rig.nodes = before + [5]
    rig.install(5), rig.start(5), rig.await_listening(5)
    bob = bob or copy(rig, "bob")
    key = base64.encodebytes(bytes.fromhex(json.loads((rig.root / "node-5/enclave.json").read_text())["client_key"])).decode()
    chain = (rig.root / "node-5/certificate.pem").read_text()
    (rig.root / "replaced.pem").write_text(f"-----BEGIN PRIVATE KEY-----\n{key}-----END PRIVATE KEY-----\n{chain}")
    through(rig, "--finish")
    if rig.tell("rotate-keys", "--finish", "--yes", dir=bob):
        through(rig, "--accept-old-folder", dir=bob)
        own = shutil.ignore_patterns("state")
        shutil.copytree(rig.root / "node-5", bob / "node-5", ignore=own, dirs_exist_ok=True)
        rig.must("rotate-keys", "--finish", "--yes", dir=bob)
    rig.kill(*rig.nodes)
    results = []
    for dir in (rig.dir, bob):
        # The clients' connections to node 5 go to this script's own server.
        with socket.create_server(("127.0.0.1", 7015)) as listener:
            listener.settimeout(10)
            chain = f"type nat hook output priority -100; ip daddr {ip(5)} tcp dport 7015 redirect;"
            sh("nft", "-f", "-", input=f"table ip old {{\nchain output {{ {chain} }}\n}}\n")
            results.append(heard(rig, listener, dir))
    assert not results[0]
    return results[1]


main(scenario)
