import json

import pytest
from shell import ROOT, run


@pytest.fixture(scope="session")
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    run(ROOT / "deploy/package", folder)
    return folder


@pytest.fixture(scope="session")
def unpacked(packages, tmp_path_factory):
    """The tarball's folder."""
    folder = tmp_path_factory.mktemp("tarball")
    run("tar", "xf", *packages.glob("*.tar.gz"), "-C", folder)
    return next(folder.iterdir())


@pytest.fixture(scope="session")
def image(packages, tmp_path_factory):
    """The image's files and its settings, once skopeo has copied it."""
    folder = tmp_path_factory.mktemp("image")
    copy = f"{folder}/copy:test"
    run("skopeo", "--insecure-policy", "copy", f"oci-archive:{next(packages.glob('*.oci.tar'))}", f"oci:{copy}")
    run("umoci", "unpack", "--image", copy, folder / "bundle")
    return folder / "bundle/rootfs", json.loads(run("skopeo", "inspect", "--config", f"oci:{copy}"))["config"]
