"""What a node flushes as it starts, and an export as it ends. A kill cannot show a missing flush, since the page cache outlives the process."""

import re
import shutil
import socket
import subprocess
import time

from cluster import BUILD, Cluster


def test_a_node_flushes_the_files_that_it_starts_from_and_their_folders(tmp_path):
    folder, port = copied_folder(tmp_path)
    files = [path for path in folder.rglob("*") if path.is_file()]
    assert {"enclave.json", "certificate.pem"} < {file.name for file in files}
    flushed = re.findall(r"fsync\(\d+<(.+?)>", trace_a_start(folder, port, "-z"))
    assert {str(path) for path in [*files, folder, folder.parent, tmp_path]} <= set(flushed)


def test_a_node_starts_from_a_read_only_folder_that_cannot_be_flushed(tmp_path):
    folder, port = copied_folder(tmp_path)
    read_only = [f"-P{path}" for path in [folder, *folder.iterdir()] if path.name != "state"]
    # This is how squashfs and erofs answer.
    assert "EINVAL" in trace_a_start(folder, port, "--inject=fsync:error=EINVAL", *read_only)


def test_an_export_is_flushed_before_it_is_renamed_and_its_folder_afterwards(cluster, tmp_path):
    folder, trace = tmp_path / "backups", tmp_path / "trace"
    folder.mkdir()
    strace = ["strace", "-f", "-y", "-z", "--trace=fsync,/^rename", "-o", trace]
    subprocess.run([*strace, BUILD / "pawl", "export", folder / "all", "--dir", cluster.dir], check=True, timeout=60)
    within = re.escape(str(folder))
    steps = [rf"fsync\(\d+<{within}/.+>", rf'rename.*"{within}/all"', rf"fsync\(\d+<{within}>"]
    assert re.search(r".*\n(.*\n)*?.*".join(steps), trace.read_text()), trace.read_text()


def copied_folder(tmp_path):
    """A fresh copy of node 0's folder, with a list of users in its state, and the node's client port."""
    cluster, folder = Cluster(tmp_path, secure=True), tmp_path / "host" / "node-0"
    shutil.copytree(cluster.dir / "node-0", folder)
    (folder / "state").mkdir(exist_ok=True)
    shutil.copy(folder / "access.json", folder / "state")
    return folder, cluster.ports[0]


def trace_a_start(folder, port, *options):
    """The flushes that the node makes before it listens."""
    trace = folder.parents[1] / "trace"
    # With -D the node is our own child, and strace ends when it does.
    strace = ["strace", "-D", "-y", "--trace=fsync", "-o", trace, *options]
    with subprocess.Popen([*strace, BUILD / "pawl-node", "--dir", folder]) as node:
        try:
            deadline = time.monotonic() + 60
            while not is_listening(port):
                assert node.poll() is None and time.monotonic() < deadline, "the node did not start"
                time.sleep(0.05)
        finally:
            node.kill()
    return trace.read_text()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
