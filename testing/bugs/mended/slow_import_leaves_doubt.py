"""An import of plain lines fails with some UNCERTAIN, if the cluster is slow for a few seconds.

Flushes take 3 s until the import has had a write stored for that long. The control's disks are quick.
"""

import time

from rig import CONTROL, main, say, until

LINES = 200


def scenario(rig):
    rig.form()
    (rig.root / "file").write_text("".join(f'{{"key": "key{it}", "value": "imported"}}\n' for it in range(LINES)))
    slow = [] if CONTROL else [rig.spoil_flushes(node, "delay_enter=3s") for node in rig.nodes]
    importer = rig.begin("import", rig.root / "file")
    assert until(lambda: rig.metrics(0).get("pawl_registers"), 30)
    time.sleep(3)
    for it in slow:
        it.terminate()
    say("the import exits with", code := importer.wait(90), rig.log("import")[-300:])
    return code != 0 or rig.ask(0, "MGET", *(f"key{it}" for it in range(LINES)), seconds=20) != ["imported"] * LINES


main(scenario)
