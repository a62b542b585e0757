"""A copy of the folder that missed a change of authority in mid-rotation hands out a ca.pem that trusts no node.

Ann runs step 1, and replaces Bob's copy (step 2). She had forgotten --authority, so she runs step 1 again with it, and
finishes. Her copy is lost. Bob does what his refusals say, and begins the next rotation.
With --control Ann gives --authority the first time. With --back she begins with it, and goes back to --cluster-authority.
"""

from keyrig import copy, root, sign, through
from rig import CONTROL, flag, main, say


def scenario(rig):
    rig.form()
    rig.put(0, "k", 1, "v")
    company = ["--authority", root(rig)]
    through(rig, *(company if CONTROL or flag("back") else []))
    bob = copy(rig)
    if flag("back"):
        through(rig, "--cluster-authority")
    else:
        through(rig, *company)
        rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    assert rig.ask(0, "GET", "k") == "v"
    assert rig.tell("rotate-keys", "--finish", "--yes", dir=bob) == 1
    wrong, right = (company, ["--cluster-authority"]) if flag("back") else (["--cluster-authority"], company)
    assert rig.tell("rotate-keys", "--accept-old-folder", "--yes", *wrong, dir=bob) == 1
    if rig.tell("rotate-keys", "--accept-old-folder", "--yes", dir=bob):
        through(rig, "--accept-old-folder", *right, dir=bob)
    rig.must("rotate-keys", "--finish", "--yes", dir=bob)
    through(rig, dir=bob)
    rig.dir = bob  # Step 3: every client gets the new ca.pem.
    replies = [rig.ask(n, "GET", "k") for n in rig.nodes]
    say("stock clients:", replies)
    return rig.tell("get", "k") != 0 or set(replies) != {"v"}


main(scenario)
