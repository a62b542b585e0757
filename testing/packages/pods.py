"""Stands in for the kubelets, the pod network and the cluster's DNS.

Each pod's command runs as a process, in a read-only copy of the image, with the pod's user and volumes and a network
namespace of its own. A node's pod takes its Service's address, since there is no kube-proxy.
"""

import base64
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from control_plane import NAMESPACE, Object, get
from shell import attempt, run, running, until

GATEWAY = "10.96.255.1"


@dataclass
class Pod:
    name: str
    address: str
    container: Object
    process: subprocess.Popen[bytes]
    # Its Secrets' volumes, each with its place and its group.
    secrets: list[tuple[Object, Path, int]]
    is_ready: bool | None = None

    def passes_probe(self) -> bool:
        probe = (self.container.get("readinessProbe") or self.container["startupProbe"])["httpGet"]
        port = next(it["containerPort"] for it in self.container["ports"] if it["name"] == probe["port"])
        connection = HTTPConnection(self.address, port, timeout=1)
        try:
            connection.request("GET", probe["path"])
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()


class Kubelet:
    def __init__(self, folder: Path, image: tuple[Path, Object], stack: ExitStack) -> None:
        self.folder, (self.files, self.settings), self.stack = folder, image, stack
        self.pods: dict[str, Pod] = {}
        self.started: list[str] = []
        # The fewest nodes that have been ready at once, since a test last set this.
        self.fewest_ready = 0

    def named(self, prefix: str) -> Pod:
        return next(pod for pod in list(self.pods.values()) if pod.name.startswith(prefix))

    def ready(self, container: str) -> int:
        return sum(bool(pod.is_ready) for pod in list(self.pods.values()) if pod.container["name"] == container)

    def refresh_secrets(self) -> None:
        for pod in list(self.pods.values()):
            for volume in pod.secrets:
                self.provide(*volume)

    def step(self) -> None:
        for wanted in get("pods")["items"]:
            name, uid = wanted["metadata"]["name"], wanted["metadata"]["uid"]
            if "deletionTimestamp" in wanted["metadata"]:
                if pod := self.pods.pop(uid, None):
                    pod.process.terminate()
                    assert pod.process.wait(wanted["spec"]["terminationGracePeriodSeconds"]) == 0
                    run("kubectl", "delete", "pod", name, "--force", "--wait=false")
            elif "nodeName" in wanted["spec"]:
                pod = self.pods[uid] = self.pods.get(uid) or self.start(wanted)
                if (is_ready := pod.passes_probe()) != pod.is_ready:
                    status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
                    run("kubectl", "patch", "pod", name, "--subresource=status", "--patch", json.dumps({"status": status}))
                    pod.is_ready = is_ready
            self.fewest_ready = min(self.fewest_ready, self.ready("node"))

    def start(self, pod: Object) -> Pod:
        name, spec = pod["metadata"]["name"], pod["spec"]
        self.started.append(name)
        container = spec.get("initContainers", spec["containers"])[0]
        link = f"pod{len(self.started)}"
        root, address = self.folder / link, self.service_address(pod) or f"10.96.1.{len(self.started)}"
        run("cp", "-al", self.files, root)
        run("install", "-D", "-m644", "-t", root / "etc", "/etc/resolv.conf")
        # A static program cannot load the machine's modules, and must resolve names whichever are listed.
        (root / "etc/nsswitch.conf").write_text("hosts: resolve\n")
        mounts = [f"mount --bind -o ro {root} {root}", f"mount -t proc proc {root}/proc"]
        run("mkdir", root / "proc", root / "dev")
        # Every container runtime provides these.
        for device in "dev/null", "dev/random", "dev/urandom":
            (root / device).touch()
            mounts.append(f"mount --bind /{device} {root / device}")
        secrets, group = [], spec["securityContext"]["fsGroup"]
        for mount in container["volumeMounts"]:
            place = root / mount["mountPath"].lstrip("/")
            place.mkdir(parents=True)
            volume = next(it for it in spec["volumes"] if it["name"] == mount["name"])
            mounts += self.provide(volume, place, group)
            secrets += [(volume, place, group)] if "secret" in volume else []

        command = container.get("command", self.settings["Entrypoint"]) + container["args"]
        # The address keeps its MAC, so that no neighbour has a stale one.
        mac = "02:00:" + ":".join(f"{int(part):02x}" for part in address.split("."))
        script = [
            f"ip link add eth0 address {mac} type veth peer name {link} netns {os.getpid()}",
            f"nsenter --net --target {os.getpid()} ip link set {link} master pods up",
            f"ip address add {address}/16 dev eth0; ip link set eth0 up; ip link set lo up",
            *mounts,
            f'exec chroot --userspec={self.settings["User"]} {root} "$@"',
        ]
        process = running(self.folder / f"{name}.log", "unshare", "--net", "--mount", "sh", "-ec", "\n".join(script), "-", *command)
        return Pod(name, address, container, self.stack.enter_context(process), secrets)

    def provide(self, volume: Object, place: Path, group: int) -> list[str]:
        """Gives a volume the owner and modes that fsGroup would. Returns the commands that mount it."""
        if secret := volume.get("secret"):
            # As a kubelet does: each file is a link through `..data`, so that all change at once.
            files, folder = get("secret", secret["secretName"])["data"], place / f"..{time.time_ns()}"
            folder.mkdir()
            for name, content in files.items():
                (folder / name).write_bytes(base64.b64decode(content))
                (folder / name).chmod(secret["defaultMode"])
                os.chown(folder / name, 0, group)
            (place / "..next").symlink_to(folder.name)
            (place / "..next").rename(place / "..data")
            links = {it.name for it in place.iterdir() if it.is_symlink()} - {"..data"}
            for name in files.keys() - links:
                (place / name).symlink_to(f"..data/{name}")
            for name in links - files.keys():
                (place / name).unlink()
        if "persistentVolumeClaim" not in volume:
            return []
        claim = self.folder / volume["persistentVolumeClaim"]["claimName"]
        run("install", "-d", "-m2770", f"-g{group}", claim, claim / "lost+found")
        return [f"mount --bind {claim} {place}"]

    def service_address(self, pod: Object) -> str | None:
        """Of the Service that leads to this pod before it is ready. This also puts it in the DNS."""
        for service in get("services")["items"]:
            name, spec = service["metadata"]["name"], service["spec"]
            if spec.get("publishNotReadyAddresses") and spec["selector"].items() <= pod["metadata"].get("labels", {}).items():
                assert [it["targetPort"] for it in spec["ports"]] == [it["containerPort"] for it in pod["spec"]["containers"][0]["ports"]]
                (self.folder / "names" / name).write_text(f"{spec['clusterIP']} {name}.{NAMESPACE}.svc.cluster.local\n")
                return str(spec["clusterIP"])
        return None


@contextmanager
def kubelet(folder: Path, image: tuple[Path, Object]) -> Iterator[Kubelet]:
    run("sh", "-ec", f"ip link add pods address 02:00:00:00:00:01 up type bridge; ip address add {GATEWAY}/16 dev pods")
    (folder / "names").mkdir()
    (folder / "names/gateway").write_text(f"{GATEWAY} gateway.cluster.local\n")
    (folder / "resolv.conf").write_text(f"nameserver {GATEWAY}\n")
    # This is seen only in the mount namespace that `run` has made.
    assert os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt"), "use testing/packages/run"
    run("mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf")
    with ExitStack() as stack, ThreadPoolExecutor() as threads:
        flags = "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--local=/cluster.local/", f"--hostsdir={folder}/names"
        stack.enter_context(running(folder / "dnsmasq.log", "dnsmasq", *flags))
        until("the DNS", lambda: attempt("getent", "hosts", "gateway.cluster.local").returncode == 0)
        it, is_over = Kubelet(folder, image, stack), threading.Event()

        def work() -> None:
            while not is_over.wait(0.1):
                it.step()

        worker = threads.submit(work)
        try:
            yield it
        finally:
            is_over.set()
            worker.result()
