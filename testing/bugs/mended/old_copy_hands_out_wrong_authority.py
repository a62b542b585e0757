"""A copy of the folder that missed a change of authority in mid-rotation hands out a ca.pem that trusts no node.

Ann runs step 1, and replaces Bob's copy (step 2). She had forgotten --authority, so she runs step 1 again with it, and
finishes. Bob's copy later does what its refusals say, passes every check, and begins the next rotation.
With --control Ann gives --authority the first time. With --back she begins with it, and goes back to --cluster-authority.
"""

import shutil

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
    for _ in range(8):
        code, text = rig.pawl("rotate-keys", "--finish", "--yes", dir=bob)
        say(f"Bob's --finish: exit {code}:", text[-420:])
        if code == 0:
            break
        if "first copy certificate.pem" in text:
            for n in rig.nodes:
                shutil.copy(rig.root / f"node-{n}/certificate.pem", bob / f"node-{n}")
        elif "Have your authority sign" in text:
            rig.must("certificate", "--install", *sign(rig, bob, "next-certificate.csr", 90), dir=bob)
        else:
            assert "under another authority" in text, text
            wrong, right = (company, ["--cluster-authority"]) if flag("back") else (["--cluster-authority"], company)
            assert rig.tell("rotate-keys", "--yes", *wrong, dir=bob) == 1
            rig.must("rotate-keys", "--yes", *right, dir=bob)
    assert code == 0, "the remedies have not helped"
    through(rig, dir=bob)
    rig.dir = bob  # Step 3: every client gets the new ca.pem.
    replies = [rig.ask(n, "GET", "k") for n in rig.nodes]
    say("stock clients:", replies)
    return rig.tell("get", "k") != 0 or set(replies) != {"v"}


main(scenario)
