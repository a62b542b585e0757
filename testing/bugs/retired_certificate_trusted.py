"""Clients still trust the certificate of a retired node that its host starts again, out of its peers' reach.

In the control the host starts a node of another cluster at that address, and clients refuse it.
"""

import shutil
import ssl

from rig import CONTROL, main, say

RETIRED, OTHERS = 5, [0, 1, 2, 3, 4]


def scenario(rig):
    rig.form(racks="abcdef")
    rig.kill(RETIRED)
    rig.must("retire", "--yes", "--node", RETIRED)
    rig.cut([RETIRED], OTHERS)
    if CONTROL:
        rig.must("plan", "--hosts", rig.root / "hosts", dir=rig.root / "other")
        shutil.rmtree(rig.root / f"node-{RETIRED}")
        shutil.copytree(rig.root / f"other/node-{RETIRED}", rig.root / f"node-{RETIRED}")
    rig.start(RETIRED)
    rig.await_listening(RETIRED)
    try:
        rig.client(RETIRED, timeout=30)
    except ssl.SSLCertVerificationError as cause:
        say("the client refuses the node:", cause)
        return False
    say("the client has logged in at the retired node")
    return True


main(scenario)
