"""With majorities, three commands misled. `readmit` did not say which nodes a shard lacked, `stop` advised a `readmit` that could not
help, and a `resume` that was refused changed the defence against clones and announced that.

The control gives each command with no fault.
"""

import shutil

from rig import CONTROL, main, say


def scenario(rig):
    rig.form("abcababc", 1, notaries=True)
    wrong = []

    def expect(words, is_right):
        code, text = rig.pawl(*words.split())
        say(words, code, text)
        if not (code == 0 if CONTROL else code == 1 and is_right(text)):
            wrong.append(words)

    def restart(*nodes):
        rig.kill(*nodes), rig.start(*nodes), rig.await_listening(*nodes)

    if not CONTROL:
        rig.kill(0, 1, 2, 5, 6)
        restart(2, 5, 6)
    expect("readmit --yes", lambda text: "Start nodes 0-1" in text)

    if not CONTROL:
        rig.power_cut()
        expect("stop", lambda text: " salvage " in text and "readmit" not in text)
        rig.must("salvage", "--yes")

    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    restart(*rig.nodes)
    rig.must("resume")
    rig.must("stop")
    rig.kill(*rig.nodes)
    if not CONTROL:
        rig.restore("backup", *rig.nodes)
        rig.dir = backup
    restart(*range(7))
    manifest = (rig.dir / "manifest.json").read_text()
    expect("resume --trust-single-copies", lambda _: (rig.dir / "manifest.json").read_text() == manifest)
    say("wrong:", wrong)
    return bool(wrong)


main(scenario)
