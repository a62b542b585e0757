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
    objects = render(kind, nodes=[{"retired": True}, {}])
    assert ['"helm.sh/resource-policy":"keep"' in it for it in objects] == [False, True]


def test_a_retired_node_has_no_pod():
    assert re.findall("replicas: (.*)", "".join(render("StatefulSet", nodes=[{"retired": True}, {}]))) == ["0", "1"]
