"""A folder that is rebuilt from a backup which missed a change of authority writes a ca.pem that trusts no node.

Ann runs step 1, and backs up. She had forgotten --authority, so she runs step 1 again with it, and finishes. The folder
is lost, and is rebuilt from the backed up keys.json as docs/backup.md says. With --control she gives --authority the first time.
With --whole it gets the nodes' certificates too, and with --rsync a leftover next-certificate.pem among them.
"""

import shutil

from keyrig import copy, is_trusted, root, sign, through
from rig import CONTROL, flag, ip, main, say


def scenario(rig):
    rig.form()
    company = ["--authority", root(rig)]
    through(rig, *company * CONTROL)
    backup = copy(rig)
    through(rig, *company)
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    clients, rig.dir = rig.dir / "clients", rig.root / "rebuilt"
    (rig.dir / "operator").mkdir(parents=True)
    shutil.copy(backup / "operator/keys.json", rig.dir / "operator")
    for name in ("manifest.json", "access.json", "addresses.toml"):
        shutil.copy(rig.root / "node-0" / name, rig.dir)
    rig.must("resume", "--accept-old-folder")
    shutil.copytree(clients, rig.dir / "clients", dirs_exist_ok=True)
    left_out = shutil.ignore_patterns("state", *[] if flag("whole") else ["*.pem", "*.csr"])
    for n in rig.nodes:
        shutil.copytree(rig.root / f"node-{n}", rig.dir / f"node-{n}", ignore=left_out)
    code, text = rig.pawl("rotate-keys", "--finish", "--yes")
    say(f"exit {code}:", text[-420:])
    if code:
        assert "is behind" in text, text
        if rig.tell("rotate-keys", "--accept-old-folder", "--yes"):
            through(rig, "--accept-old-folder", *company)
        rig.must("rotate-keys", "--finish", "--yes")
    return not all(is_trusted(rig, n, ip(n)) for n in rig.nodes)


main(scenario)
