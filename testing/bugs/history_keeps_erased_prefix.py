"""`pawl history` keeps an erased prefix that was given on the command line.

In the control it is given in a file.
"""

from rig import CONTROL, main, say

PREFIX = "m:acme:"


def scenario(rig):
    rig.form()
    rig.put(0, f"{PREFIX}key", 1, "value")
    (rig.root / "prefixes").write_text(f"{PREFIX}\n")
    rig.must("erase", "--yes", *(["--file", rig.root / "prefixes"] if CONTROL else [PREFIX]))
    say(history := rig.must("history"))
    assert "erase" in history
    return PREFIX in history


main(scenario)
