"""The unit file, with the binary that it names swapped for the one just built."""

import subprocess

from cluster import BUILD, ROOT


def test_systemd_has_nothing_to_say_about_the_unit(tmp_path):
    unit = (ROOT / "deploy" / "pawl@.service").read_text()
    instance = tmp_path / "pawl@3.service"
    instance.write_text(unit.replace("/usr/local/bin/pawl", str(BUILD / "pawl")))
    result = subprocess.run(["systemd-analyze", "verify", instance], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    # A misspelt setting is only a warning, and leaves the exit code at 0.
    assert instance.name not in result.stderr
