"""A real etcd, API server, controller manager and scheduler, on loopback."""

import json
import os
import secrets
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from shell import attempt, run, running, until

NAMESPACE = "payments"
SERVICES = "10.96.0.0/24"

Object = dict[str, Any]


def get(*what: str) -> Any:
    return json.loads(run("kubectl", "get", *what, "--output=json"))


def create(kind: str, name: str, labels: dict[str, str], **members: object) -> None:
    body = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}, **members}
    run("kubectl", "create", "--filename=-", input=json.dumps(body))


def may_evict(pod: str) -> bool:
    body = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}})
    path = f"/api/v1/namespaces/{NAMESPACE}/pods/{pod}/eviction?dryRun=All"
    result = attempt("kubectl", "create", "--raw", path, "--filename=-", input=body)
    refusals = "disruption budget", "more than one PodDisruptionBudget"
    assert result.returncode == 0 or any(it in result.stderr for it in refusals), result.stderr
    return result.returncode == 0


def add_machine(name: str, zone: str) -> None:
    """A machine for the scheduler to choose, and a volume for a claim."""
    room = {"cpu": "8", "memory": "32Gi", "pods": "10"}
    status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
    create("Node", name, {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}, status=status)
    volume = {"capacity": {"storage": "10Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
    create("PersistentVolume", name, {}, spec=volume)


@contextmanager
def control_plane(folder: Path) -> Iterator[None]:
    token, key, config = secrets.token_hex(), folder / "accounts.key", folder / "kubeconfig"
    (folder / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    run("openssl", "genrsa", "-out", key)
    os.environ.update(KUBECONFIG=str(config), KUBECACHEDIR=str(folder / "cache"))
    run("kubectl", "config", "set-cluster", "test", "--server=https://127.0.0.1:6443", f"--certificate-authority={folder}/apiserver.crt")
    run("kubectl", "config", "set-credentials", "admin", f"--token={token}")
    run("kubectl", "config", "set-context", "test", "--cluster=test", "--user=admin", f"--namespace={NAMESPACE}")
    run("kubectl", "config", "use-context", "test")

    with ExitStack() as stack:

        def start(program: str, *flags: str) -> None:
            stack.enter_context(running(folder / f"{program}.log", program, *flags))

        start("etcd", f"--data-dir={folder}/etcd", "--unsafe-no-fsync")
        start(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--cert-dir={folder}",
            f"--token-auth-file={folder}/tokens.csv",
            f"--service-cluster-ip-range={SERVICES}",
            "--service-account-issuer=test",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            # No kubelet reports on the machines, so nothing may judge them by that.
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        until("the API server", lambda: attempt("kubectl", "get", "--raw=/readyz").returncode == 0)
        flags = f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0"
        start("kube-controller-manager", *flags, "--controllers=*,-node-lifecycle-controller", f"--flex-volume-plugin-dir={folder}/flex")
        start("kube-scheduler", *flags)
        create("Namespace", NAMESPACE, {"pod-security.kubernetes.io/enforce": "restricted"})
        yield
