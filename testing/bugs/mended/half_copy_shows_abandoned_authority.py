"""--finish has the only folder's good certificate overwritten, and then succeeds while clients refuse a node.

The authority is changed in mid-rotation. Node 2 gets the last files but for certificate.pem, so it shows the first
authority's next-certificate.pem. With --control it gets them all.
"""

from keyrig import deliver, is_trusted, root, sign, through
from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form()
    through(rig)
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    assert rig.tell("rotate-keys", "--finish", "--yes") == 3
    deliver(rig, rig.dir, nodes=rig.nodes if CONTROL else [0, 1, 3, 4])
    for name in ("access.json", "manifest.json", "enclave.json"):
        deliver(rig, rig.dir, name, [2])
    assert CONTROL or until(lambda: not is_trusted(rig, 2, ip(2)), 20, 0.5)
    code, text = rig.pawl("rotate-keys", "--finish", "--yes")
    say(f"exit {code}:", text[-420:])
    through(rig, "--finish")
    return not is_trusted(rig, 2, ip(2))


main(scenario)
