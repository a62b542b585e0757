"""The steps of docs/kubernetes.md, with the tarball's chart and the image. The tests share one cluster."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from control_plane import NAMESPACE, add_machine, control_plane, create, get, may_evict
from pods import kubelet
from shell import ROOT, attempt, run, running, until

NODES = [{"zone": zone} for zone in "abcabcab"] + [{"zone": "c", "notary": True}]
VALUES = {
    "image": {"repository": "registry.example.net/pawl"},
    "nodes": NODES,
    "proxy": {
        "enabled": True,
        "user": "writer",
        "allowFrom": [{"podSelector": {}}],
        "nodeSelector": {"kubernetes.io/hostname": "machine-0"},
    },
}


class Release:
    def __init__(self, folder, unpacked, pods):
        self.folder, self.unpacked, self.pods = folder, unpacked, pods

    def command(self, *words):
        return self.unpacked / "pawl", *words, "--dir", self.folder / "cluster"

    def pawl(self, *words):
        return run(*self.command(*words))

    def helm(self, verb, **changes):
        run("helm", verb, "pawl", self.unpacked / "deploy/helm/pawl", "--values=-", input=json.dumps(VALUES | changes))

    def add_secret(self, node):
        run("kubectl", "create", "secret", "generic", f"pawl-{node}", f"--from-file={self.folder}/cluster/node-{node}")


def host(node):
    return f"pawl-{node}.{NAMESPACE}.svc.cluster.local"


def await_healthy(count):
    until(f"{count} ready nodes", lambda: get("pdb", "pawl")["status"]["currentHealthy"] == count)


@pytest.fixture(scope="module")
def installed(tmp_path_factory, unpacked, image):
    folder = tmp_path_factory.mktemp("kubernetes")
    with control_plane(folder), kubelet(folder, image) as pods:
        it = Release(folder, unpacked, pods)
        lines = [f"{host(number)} {node['zone']} {'notary' * ('notary' in node)}\n" for number, node in enumerate(NODES)]
        (folder / "hosts.txt").write_text("".join(lines))
        it.pawl("plan", "--hosts", folder / "hosts.txt", "--same-ports")
        for number, node in enumerate(NODES):
            add_machine(f"machine-{number}", node["zone"])
            it.add_secret(number)
        run("kubectl", "create", "secret", "generic", "pawl-clients", f"--from-file={folder}/cluster/clients")
        it.helm("install")
        until("every pod to start, though none is ready", lambda: len(pods.pods) == len(NODES) + 1)
        assert pods.ready("node") == 0
        it.pawl("init")
        it.pawl("set", "--version", 7, "key", "current")
        yield it


@pytest.fixture
def release(installed):
    await_healthy(len(NODES))
    until("the proxy", lambda: installed.pods.ready("proxy"))
    return installed


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"image": {}}, "image.repository"),
        ({"nodes": []}, "list the plan's nodes"),
        ({"nodes": [{"rack": "a"}]}, "rack"),
        ({"proxy": {"enabled": True}}, "proxy.allowFrom"),
    ],
)
def test_wrong_values_are_refused_with_the_cause(changes, cause):
    result = attempt("helm", "template", ROOT / "deploy/helm/pawl", "--values=-", input=json.dumps(VALUES | changes))
    assert result.returncode != 0 and cause in result.stderr


def test_each_node_runs_this_version_on_its_own_machine_in_its_zone(release):
    specs = [get("pod", f"pawl-{number}-0")["spec"] for number in range(len(NODES))]
    zones = {it["nodeName"]: get("node", it["nodeName"])["metadata"]["labels"]["topology.kubernetes.io/zone"] for it in specs}
    assert list(zones.values()) == [node["zone"] for node in NODES]
    assert len(get("pvc")["items"]) == len(NODES) - 1
    assert specs[0]["containers"][0]["image"].split(":")[1] == run(release.unpacked / "pawl", "--version").split()[1]


def test_the_sidecar_serves_its_own_pod_alone(release):
    run("kubectl", "create", "--filename", release.unpacked / "deploy/helm/sidecar.yaml")
    until("the sidecar", lambda: release.pods.ready("pawl-proxy"))
    pod = release.pods.named("app")
    assert run("nsenter", "--net", "--target", pod.process.pid, "redis-cli", "GET", "key") == "current"
    assert "refused" in attempt("redis-cli", "-h", pod.address, "GET", "key").stderr


def test_no_node_is_evicted_while_another_is_not_ready(release):
    assert may_evict("pawl-5-0")
    process = release.pods.named("pawl-1-0").process
    process.send_signal(signal.SIGSTOP)
    try:
        await_healthy(len(NODES) - 1)
        assert not may_evict("pawl-5-0")
    finally:
        process.send_signal(signal.SIGCONT)


def test_no_node_is_evicted_while_another_has_no_pod(release):
    create("ResourceQuota", "no-more-pods", {}, spec={"hard": {"pods": "0"}})
    try:
        until("the quota", lambda: get("quota", "no-more-pods")["status"])
        run("kubectl", "delete", "pod", "pawl-2-0")
        await_healthy(len(NODES) - 1)
        assert not any(may_evict("pawl-5-0") for _ in range(10))
    finally:
        run("kubectl", "delete", "quota", "no-more-pods")


@pytest.mark.parametrize("condition", ["unreachable", "not-ready"])
def test_a_machines_taint_evicts_no_node(release, condition):
    pod, taint = get("pod", "pawl-3-0"), f"node.kubernetes.io/{condition}"
    # The API server adds a toleration of 300 s to a pod that has none.
    assert [it.get("tolerationSeconds") for it in pod["spec"]["tolerations"] if it["key"] == taint] == [None]


def test_an_upgrade_restarts_nothing_and_a_rolling_restart_then_fails_no_request(release):
    pods = release.pods
    before, pods.fewest_ready = len(pods.started), len(NODES)
    release.helm("upgrade", node={"memoryMiB": 2048})
    until("the new templates", lambda: all(it["status"]["currentRevision"] != it["status"]["updateRevision"] for it in get("sts")["items"]))
    assert not any("deletionTimestamp" in it["metadata"] for it in get("pods")["items"])
    assert len(pods.started) == before

    proxy, version, log = ("redis-cli", "-h", pods.named("pawl-proxy").address), 0, release.folder / "restart.log"
    with running(log, "timeout", 300, release.unpacked / "deploy/helm/restart", NAMESPACE, "pawl", *release.command("status")) as restart:
        while restart.poll() is None:
            version += 1
            commands = "".join(f"PAWL.SET k{key} {version} v{version}\nGET k{key}\n" for key in range(40))
            assert run(*proxy, input=commands).splitlines() == ["OK", f"v{version}"] * 40
    assert restart.returncode == 0, log.read_text()
    assert pods.started[before:] == [f"pawl-{number}-0" for number in range(len(NODES))]
    assert pods.fewest_ready == len(NODES) - 1
    print(f"{80 * version} requests during the rolling restart")


def test_new_keys_arrive_through_the_secrets_with_no_restart_and_no_failed_request(release):
    def deliver():
        for name, folder in [("clients", "clients"), *((node, f"node-{node}") for node in range(len(NODES)))]:
            source = f"--from-file={release.folder}/cluster/{folder}"
            secret = run("kubectl", "create", "secret", "generic", f"pawl-{name}", source, "--dry-run=client", "-o", "yaml")
            run("kubectl", "replace", "-f", "-", input=secret)
        release.pods.refresh_secrets()

    def rotate():
        for step in ["--yes"], ["--yes", "--finish"]:
            assert attempt(*release.command("rotate-keys", *step)).returncode == 3
            deliver()
            release.pawl("rotate-keys", *step)
        deliver()

    before, proxy, version = len(release.pods.started), ("redis-cli", "-h", release.pods.named("pawl-proxy").address), 0
    with ThreadPoolExecutor() as threads:
        rotation = threads.submit(rotate)
        while not rotation.done():
            version += 1
            commands = "".join(f"PAWL.SET r{key} {version} v{version}\nGET r{key}\n" for key in range(40))
            assert run(*proxy, input=commands).splitlines() == ["OK", f"v{version}"] * 40
        rotation.result()
    assert len(release.pods.started) == before
    print(f"{80 * version} requests during the rotation")


def test_a_planned_full_stop_keeps_the_data(release):
    release.pawl("stop")
    before = len(release.pods.started)
    # kubectl's own wait may never end if a pod is replaced at once by one of the same name.
    run("kubectl", "delete", "pods", "--selector=app.kubernetes.io/instance=pawl,pawl/node", "--wait=false")
    until("every node's new pod", lambda: len(release.pods.started) == before + len(NODES))
    release.pawl("resume")
    assert release.pawl("get", "key") == "current"


def test_a_node_is_added_and_another_retired_without_a_restart(release):
    before, new = len(release.pods.started), len(NODES)
    add_machine(f"machine-{new}", "a")
    release.pawl("add", host(new), "--rack", "a")
    release.add_secret(new)
    release.helm("upgrade", nodes=[*NODES, {"zone": "a"}])
    await_healthy(len(NODES) + 1)

    run("helm", "rollback", "pawl")
    assert get("sts", f"pawl-{new}")["spec"]["replicas"] == 1
    assert get("service", f"pawl-{new}")
    await_healthy(len(NODES))
    assert get("pdb", "pawl")["status"]["disruptionsAllowed"] == 1
    assert not may_evict(f"pawl-{new}-0")
    with pytest.raises(AssertionError, match="has no entry for it"):
        release.helm("upgrade")
    release.helm("upgrade", nodes=[*NODES, {"zone": "a"}])

    release.pawl("retire", "--node", 0, "--yes")
    release.helm("upgrade", nodes=[{"retired": True}, *NODES[1:], {"zone": "a"}])
    until("node 0 to go", lambda: attempt("kubectl", "get", "pod", "pawl-0-0").returncode)
    with pytest.raises(AssertionError, match="would end pawl-1 and start pawl-0 again"):
        release.helm("upgrade", nodes=[NODES[1], {"retired": True}, *NODES[3:], {"zone": "a"}, {"zone": "a"}])
    until("the budget to allow an eviction", lambda: may_evict("pawl-5-0"))
    assert release.pods.started[before:] == [f"pawl-{new}-0"]
    assert release.pawl("get", "key") == "current"


def test_a_running_node_must_be_listed_even_behind_a_retired_one(release):
    listed = [{"retired": True}, *NODES[1:], {"zone": "a"}]
    release.helm("upgrade", nodes=[*listed, {"retired": True}, {"zone": "nowhere"}])
    with pytest.raises(AssertionError, match=f"pawl-{len(listed) + 1} is running"):
        release.helm("upgrade", nodes=listed)


def test_an_uninstall_leaves_the_nodes_with_their_budget(release):
    run("helm", "uninstall", "pawl")
    assert get("sts", "pawl-1")["spec"]["replicas"] == 1
    assert get("pdb", "pawl")["spec"]["minAvailable"] == len(NODES)
