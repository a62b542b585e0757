"""A node that is rebuilt on a new host in mid-rotation, under a company's authority, is refused by every client.

`certificate --host` names only the next key's request, though the node shows its present key until --finish.
With --back the rotation is to the cluster's authority, and no request is named. With --control no rotation is under way.
"""

import re
import shutil

import keyrig
from keyrig import is_trusted, root, sign, through
from rig import CONTROL, flag, ip, main, say


def scenario(rig):
    rig.form()
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    if not CONTROL:
        through(rig, *["--cluster-authority"] * flag("back"))
    rig.kill(2)
    say(text := rig.must("certificate", "--node", 2, "--host", ip(102)))
    for request in re.findall(r"\S+\.csr", text):
        keyrig.ssl(rig, f"x509 -req -in {request} -days 90 -copy_extensions copy -CA root.pem -CAkey root.key -out one.pem")
        rig.must("certificate", "--install", rig.root / "one.pem")
    shutil.copytree(rig.dir / "node-2", rig.root / "node-102")
    rig.start(102)
    assert rig.await_clones(2)
    return not is_trusted(rig, 2, ip(102), machine=102)


main(scenario)
