"""The chart's disruption budgets, on a control plane. No node runs: the tests say that the pods are ready."""

import json

import pytest
from control_plane import control_plane, get, may_evict
from shell import ROOT, attempt, run, until

FIRST, GROWN = 5, 7


def deploy(verb, count):
    values = {"image": {"repository": "registry.example.net/pawl"}, "nodes": [{"zone": "a"}] * count}
    run("helm", verb, "pawl", ROOT / "deploy/helm/pawl", "--values=-", input=json.dumps(values))
    ready = json.dumps({"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}})
    for node in range(count):
        patch = "kubectl", "patch", "pod", f"pawl-{node}-0", "--subresource=status", "--patch", ready
        until(f"node {node}'s pod", lambda patch=patch: attempt(*patch).returncode == 0)


def evictable(listed):
    """Once the budgets have counted the pods."""

    def are_counted():
        healthy = {it["metadata"]["name"]: it["status"]["currentHealthy"] for it in get("pdb")["items"]}
        return healthy.pop("pawl") == listed and set(healthy.values()) == {GROWN - listed}

    until("the budgets", are_counted)
    return [node for node in range(GROWN) if may_evict(f"pawl-{node}-0")]


@pytest.fixture(scope="module", autouse=True)
def grown(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("budgets")):
        deploy("install", FIRST)
        deploy("upgrade", GROWN)
        yield


def test_no_budget_forbids_every_eviction_outright():
    """AKS upgrades no cluster that has such a budget, even if it selects no pod."""
    budgets = [it["spec"] for it in get("pdb")["items"]]
    assert budgets
    for budget in budgets:
        assert budget.get("maxUnavailable", 1) > 0 and budget.get("minAvailable", 0) < GROWN


def test_the_nodes_that_a_rollback_leaves_are_not_evicted_until_they_are_listed_again():
    assert evictable(GROWN) == list(range(GROWN))
    run("helm", "rollback", "pawl")
    assert evictable(FIRST) == list(range(FIRST))
    deploy("upgrade", GROWN)
    assert evictable(GROWN) == list(range(GROWN))
