"""What is flushed, and before what. A kill cannot show a missing flush, since the page cache outlives the process."""

import os
import re
import shutil
import socket
import subprocess
import time
from collections import namedtuple

from cluster import BUILD, Cluster

Call = namedtuple("Call", "name paths began ended")
END = float("inf")
# Only root may look into a Pawl process. The root of a user namespace will do.
STRACE = ["unshare", "--map-root-user"] * (os.geteuid() != 0) + ["strace"]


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


def test_a_node_flushes_its_keys_at_each_step_of_a_rotation(tmp_path):
    class Traced(Cluster):
        def command(self, node):
            return [*tracing(tmp_path / "trace"), "-D"] * (node == 0) + [*super().command(node)]

    with Traced(tmp_path, secure=True) as cluster:
        keys = str(cluster.dir / "node-0/enclave.json")
        for step in [[], ["--finish"], ["--forget-disk-keys"]]:
            began = Call("command", [], time.time(), END)
            command = [BUILD / "pawl", "rotate-keys", *step, "--yes", "--dir", cluster.dir]
            while (code := subprocess.run(command, check=False, timeout=60).returncode) == 3:
                assert time.time() < began.began + 120
            assert code == 0 and is_flushed(read_calls(tmp_path / "trace"), keys, began, END), step


def test_an_export_is_flushed_before_it_is_renamed_and_its_folder_afterwards(cluster, tmp_path):
    folder, trace = tmp_path / "backups", tmp_path / "trace"
    folder.mkdir()
    strace = [*STRACE, "-f", "-y", "-z", "--trace=fsync,/^rename", "-o", trace]
    subprocess.run([*strace, BUILD / "pawl", "export", folder / "all", "--dir", cluster.dir], check=True, timeout=60)
    within = re.escape(str(folder))
    steps = [rf"fsync\(\d+<{within}/.+>", rf'rename.*"{within}/all"', rf"fsync\(\d+<{within}>"]
    assert re.search(r".*\n(.*\n)*?.*".join(steps), trace.read_text()), trace.read_text()


def test_the_operators_commands_flush_each_file_before_it_is_renamed_and_each_new_name(tmp_path):
    def check(*words, dir):
        calls = [it for it in trace_command(tmp_path, *words, dir=dir) if it.paths and it.paths[-1].startswith(str(tmp_path))]
        renamed = {call.paths[0]: call.began for call in calls if call.name.startswith("rename")}
        assert renamed, words
        for call in calls:
            if call.name == "write":
                assert is_flushed(calls, call.paths[0], call, renamed.get(call.paths[0], END)), call
            elif call.name.startswith(("rename", "mkdir")):
                assert is_flushed(calls, os.path.dirname(call.paths[-1]), call, END), call

    check("plan", "--nodes=5", dir=tmp_path / "new" / "folders" / "plan")
    with Cluster(tmp_path, secure=True) as cluster:
        for words in ["user add other --role=reader", "observer", "reset key value --version=1 --yes", "add", "stop"]:
            check(*words.split(), dir=cluster.dir)


def test_a_command_flushes_what_the_last_one_saved_before_it_acts_on_that(cluster, tmp_path):
    calls = trace_command(tmp_path, "stop", dir=cluster.dir)

    def first(name, path=""):
        return min((it.began for it in calls if it.name.startswith(name) and str(path) in ("", *it.paths)), default=END)

    assert first("fsync", cluster.dir) < first("connect") < END
    assert first("fsync", cluster.dir / "operator") < first("rename") < END


def test_a_write_is_acknowledged_only_once_four_nodes_have_flushed_it_and_its_files_name(tmp_path):
    class Traced(Cluster):
        def command(self, node):
            return [*tracing(tmp_path / f"trace-{node}"), "-D", *super().command(node)]

    def has_saved(calls, sent, acknowledged):
        for write in (call for call in calls if call.name == "pwrite64" and sent < call.began < acknowledged):
            made = next(call for call in calls if call.name == "openat" and call.paths == write.paths)
            steps = [(write.paths[0], write), (os.path.dirname(write.paths[0]), made)]
            if all(is_flushed(calls, *step, acknowledged) for step in steps):
                return True
        return False

    writes, logs = [], []
    with Traced(tmp_path, secure=False) as cluster, socket.create_connection(("127.0.0.1", cluster.ports[0]), 10) as client:
        # Enough for several segments.
        for index in range(200):
            sent = time.time()
            client.sendall(b"SET key%d %s\r\n" % (index, b"v" * 4000))
            if client.recv(1000) == b"+OK\r\n":
                writes.append((sent, time.time()))
        for node in cluster.nodes:
            # An idle node flushes once a second. When that is in its trace, so is all that came before.
            deadline = time.monotonic() + 60
            while (calls := read_calls(tmp_path / f"trace-{node}"))[-1].began < writes[-1][1]:
                assert time.monotonic() < deadline
                time.sleep(0.1)
            logs.append([call for call in calls if call.paths and call.paths[-1].endswith((".seg", "/state"))])
    assert len(writes) > 100 and all(sum(call.name == "openat" for call in calls) > 1 for calls in logs)
    for write in writes:
        assert sum(has_saved(calls, *write) for calls in logs) >= 4, write


def tracing(trace):
    calls = "/^rename,/^mkdir,openat,write,pwrite64,fsync,fdatasync,connect"
    # With -ff each thread has a file of its own, so no line is split.
    return [*STRACE, "-ff", "-y", "-ttt", "-T", "-s0", f"--trace={calls}", "-o", trace]


def trace_command(tmp_path, *words, dir):
    trace = tmp_path / f"trace-{time.monotonic_ns()}"
    subprocess.run([*tracing(trace), BUILD / "pawl", *words, "--dir", dir], check=True, timeout=60)
    return read_calls(trace)


def read_calls(trace):
    """In order, the dials, and the flushes and changes of files that succeeded."""
    calls, line = [], re.compile(r"^(\S+) (\w+)\((.*)\) += (.*) <([\d.]+)>$", re.M)
    for file in trace.parent.glob(f"{trace.name}.*"):
        for began, name, arguments, result, took in line.findall(file.read_text()):
            if (name == "connect" or not result.startswith("-1")) and (name != "openat" or "O_CREAT" in arguments):
                paths = re.findall(r'"(/.*?)"', arguments) or re.findall(r"^\d+<(/.*?)>", arguments)
                calls.append(Call(name, paths, float(began), float(began) + float(took)))
    return sorted(calls, key=lambda call: call.began)


def is_flushed(calls, path, after, by):
    return any("sync" in it.name and it.paths == [path] and after.began < it.began and it.ended < by for it in calls)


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
    strace = [*STRACE, "-D", "-y", "--trace=fsync", "-o", trace, *options]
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
