"""What the Helm chart renders. testing/packages runs it on a real control plane."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import ROOT

HELM = shutil.which("helm") or shutil.which(Path(__file__).parent / ".venv/helm/bin/helm")
pytestmark = pytest.mark.skipif(not HELM, reason="`run` installs Helm only if it finds micromamba")


def render(kind, **changes):
    values = {"image": {"repository": "registry.example.net/pawl"}, "nodes": [{}, {"notary": True}], **changes}
    command = [HELM, "template", "pawl", ROOT / "deploy/helm/pawl", "--kube-version=1.30.0", "--values=-"]
    text = subprocess.check_output(command, input=json.dumps(values), text=True)
    return [it for it in text.split("\n---") if f"\nkind: {kind}\n" in it]


@pytest.mark.parametrize("own", [[], [{"key": "dedicated", "operator": "Exists"}]])
def test_nodes_tolerate_an_unreachable_or_unready_machine_for_good(own):
    taints = ["node.kubernetes.io/unreachable", "node.kubernetes.io/not-ready"]
    lasting = [{"key": it, "operator": "Exists", "effect": "NoExecute"} for it in taints]
    found = re.findall("tolerations: (.*)", "".join(render("StatefulSet", node={"tolerations": own})))
    assert [json.loads(it) for it in found] == [lasting + own] * 2


@pytest.mark.parametrize("kind", ["StatefulSet", "Service"])
def test_helm_may_delete_only_a_retired_node(kind):
    objects = render(kind, nodes=[{"retired": True, "number": 0}, {}])
    assert ['"helm.sh/resource-policy":"keep"' in it for it in objects] == [False, True]


def test_a_retired_node_has_no_pod():
    assert re.findall("replicas: (.*)", "".join(render("StatefulSet", nodes=[{"retired": True, "number": 0}, {}]))) == ["0", "1"]


@pytest.mark.parametrize("kind", ["StatefulSet", "Service", "PodDisruptionBudget"])
def test_neither_argo_cd_nor_flux_prunes_a_node_or_a_budget(kind: str) -> None:
    objects = [it.replace('"', "").replace(": ", ":") for it in render(kind)]
    guards = ["argocd.argoproj.io/sync-options:Prune=false,Delete=false", "kustomize.toolkit.fluxcd.io/prune:disabled"]
    assert objects and all(guard in it for it in objects for guard in guards)


@pytest.mark.parametrize(("entry", "cause"), [({"number": 2}, "is in the place of node 1"), ({}, "would end pawl-1")])
def test_a_retired_entry_that_may_have_shifted_ends_no_node(entry: dict[str, int], cause: str, capfd: pytest.CaptureFixture[str]) -> None:
    pytest.raises(subprocess.CalledProcessError, render, "StatefulSet", nodes=[{}, {"retired": True, **entry}, {}])
    assert cause in capfd.readouterr().err


def test_every_budget_allows_some_eviction_as_managed_upgrades_demand() -> None:
    limits = re.findall(r"^  (minAvailable|maxUnavailable): (.*)", "".join(render("PodDisruptionBudget", nodes=[{}] * 9)), re.MULTILINE)
    assert limits == [("minAvailable", "8"), ("maxUnavailable", "1"), ("maxUnavailable", "1")]


def test_the_keeper_is_off_by_default_and_needs_a_volume() -> None:
    assert render("Deployment") == []
    with pytest.raises(subprocess.CalledProcessError):
        render("Deployment", keeper={"enabled": True})
    [keeper] = render("Deployment", keeper={"enabled": True, "claim": "operator", "passphraseSecret": "words"})
    for line in ["- --after=120", 'claimName: "operator"', 'secretName: "words"', "PAWL_PASSPHRASE_FILE"]:
        assert line in keeper


def test_the_keepers_receipts_are_on_no_volume_that_can_be_restored() -> None:
    [keeper] = render("Deployment", keeper={"enabled": True, "claim": "operator"})
    [folder] = re.findall(r"XDG_STATE_HOME, value: (.*)}", keeper)
    [volume] = re.findall(rf"name: (\w+), mountPath: {folder}}}", keeper)
    assert re.search(rf"- name: {volume}\s+emptyDir:", keeper)
