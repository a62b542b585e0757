"""The unit files, with the binary that they name swapped for the one just built."""

import subprocess

import pytest
from cluster import BUILD, ROOT


@pytest.mark.parametrize("name", ["pawl@.service", "pawl-proxy.service", "pawl-keeper@.service"])
def test_systemd_has_nothing_to_say_about_the_unit(tmp_path, name):
    unit = (ROOT / "deploy" / name).read_text()
    instance = tmp_path / name.replace("@", "@3")
    instance.write_text(unit.replace("/usr/local/bin", str(BUILD)))
    result = subprocess.run(["systemd-analyze", "verify", instance], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    # A misspelt setting is only a warning, and leaves the exit code at 0.
    assert instance.name not in result.stderr


def test_the_proxys_socket_folder_outlasts_the_proxy():
    assert "RuntimeDirectoryPreserve=yes" in (ROOT / "deploy/pawl-proxy.service").read_text().splitlines()
