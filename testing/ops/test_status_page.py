"""The status page in headless Chromium. It is loaded once, and must follow the cluster by itself."""

import os
import shutil
import socket

import pytest
from cluster import NODES, SHARDS
from playwright.sync_api import expect, sync_playwright

RACK = [0, 1, 2]
VIEWER = 4
WITH_NOTARIES = {"nodes": 8, "plan": ["--racks", "a,b,c,d,e,f,g,h"]}

expect.set_options(timeout=60_000)


def test_the_grid_follows_a_rack_event(cluster, page):
    expect(page.locator("#shards .replica[data-state=serving]")).to_have_count(NODES * SHARDS)
    expect(page.locator("#shards .bound:visible")).to_have_count(0)

    cluster.kill(*RACK)
    expect(page.get_by_role("status")).to_contain_text(f"One more restart halts {SHARDS} shards")
    expect(page.locator(".shard[data-state=read-only] .bound:visible")).to_have_count(SHARDS)
    expect(page.locator(".node", has_text="down")).to_have_count(len(RACK))

    cluster.start(*RACK)
    expect(page.get_by_role("status")).to_contain_text("Every replica is serving")
    expect(page.locator(".shard[data-state=serving]")).to_have_count(SHARDS)


def test_a_halt_is_shown_with_what_to_do(cluster, page):
    cluster.kill(*RACK, 3)
    expect(page.get_by_role("status")).to_contain_text(f"{SHARDS} shards unavailable")
    cluster.start(*RACK, 3)
    expect(page.get_by_role("status")).to_contain_text(f"{SHARDS} shards halted")
    expect(page.get_by_role("status")).to_contain_text("pawl status")
    expect(page.locator("#shards .replica[data-state=stranded]")).to_have_count(4 * SHARDS)


@pytest.mark.parametrize("cluster", [WITH_NOTARIES], indirect=True)
def test_notaries_and_lost_registers_are_shown(cluster, page):
    expect(page.locator("#shards .notary[data-state=serving]")).to_have_count(3 * SHARDS)
    expect(page.locator("#totals div", has_text="restarts to halt").locator("dd")).to_have_text("6")
    with socket.create_connection(("127.0.0.1", cluster.ports[VIEWER])) as client:
        # This key is in shard 0.
        client.sendall(b"SET {06S}secret secret\r\n")
        assert client.recv(64) == b"+OK\r\n"

    # Only release 0.2 can leave a register lost, so the page is told of one.
    def lose_one(route):
        overview = route.fetch().json()
        assert overview["shards"][0]["lost"] == 0
        overview["shards"][0]["lost"] = 1
        route.fulfill(json=overview)

    page.route("**/overview.json", lose_one)
    expect(page.locator(".shard").first.locator(".lost")).to_be_visible()
    expect(page.locator("#totals div", has_text="lost registers").locator("dd")).to_have_text("1")
    assert "secret" not in page.content()
    # The page goes on polling, and a handler that outlived it would fail the next test.
    page.unroute_all(behavior="wait")


@pytest.mark.parametrize("cluster", [WITH_NOTARIES], indirect=True)
def test_a_shard_that_serves_with_less_margin_does_not_look_healthy(cluster, page):
    margin = page.locator("#totals div", has_text="restarts to halt")
    expect(page.locator("#shards .notary[data-state=serving]")).to_have_count(3 * SHARDS)
    expect(margin).to_have_attribute("data-state", "serving")
    expect(page.locator(".shard.weakened")).to_have_count(0)

    cluster.kill(0)
    expect(margin.locator("dd")).to_have_text("5")
    expect(margin).to_have_attribute("data-state", "weakened", timeout=5_000)
    expect(page.locator(".shard.weakened[data-state=serving]")).to_have_count(SHARDS)
    expect(page.get_by_role("status")).to_contain_text("5 more restarts would halt a shard")


@pytest.mark.parametrize("cluster", [{"nodes": 9, "plan": ["--racks", "a,b,c,a,b,c,a,b,c"]}], indirect=True)
def test_a_cell_shows_its_margin_until_it_has_too_few_voters(cluster, page):
    cell = page.locator("#cells .rack")
    expect(cell).to_contain_text("9 of 9 voters in; 4 more may restart or be lost")
    cluster.kill(0, 3, 6)
    expect(cell).to_contain_text("6 of 9 voters in; 1 more may restart or be lost")
    expect(cell).to_have_attribute("data-state", "weakened")
    cluster.kill(1, 2)
    expect(page.get_by_role("status")).to_contain_text("Cell 0 is short of voters")


def test_a_page_that_has_lost_its_node_does_not_look_healthy(cluster, page):
    cluster.kill(VIEWER)
    expect(page.get_by_role("status")).to_contain_text("This node does not answer")
    cluster.start(VIEWER)
    expect(page.get_by_role("status")).to_contain_text("Every replica is serving")


def test_a_replica_fills_as_it_recovers(page):
    # A small shard recovers between two refreshes, so this one report is edited on its way.
    def part_way(route):
        overview = route.fetch().json()
        overview["shards"][3]["replicas"][0].update(state="recovering", percent=40)
        route.fulfill(json=overview)

    page.route("**/overview.json", part_way)
    bar = page.locator(".shard").nth(3).locator(".replica").first
    expect(bar).to_have_css("--percent", "40%")
    assert "40%" in bar.evaluate("bar => getComputedStyle(bar).backgroundImage")
    page.unroute_all(behavior="wait")


def test_busy_nodes_shedding_and_hot_shards_are_shown_until_they_end(page):
    # A test cannot overload a node to a known degree, so the report is edited here too.
    def report(pressures, hot_shards):
        def edit(route):
            overview = route.fetch().json()
            assert "hot_shards" in overview
            overview["hot_shards"] = hot_shards
            for node in overview["nodes"]:
                assert {"busy_percent", "shed_percent"} <= node.keys()
                node["busy_percent"], node["shed_percent"] = pressures.get(node["node"], (0, 0))
            route.fulfill(json=overview)

        page.route("**/overview.json", edit)

    report({1: (40, 0), 2: (100, 25)}, [3])
    expect(page.locator("#pressure li")).to_contain_text(
        ["Node 2 is shedding. Clients refuse up to 25%", "Nodes 1 and 2 are busy", "Shard 3 is hot"]
    )
    expect(page.locator(".node small")).to_have_text(["ready", "busy 40%", "sheds 25%", "ready", "ready"])
    expect(page.locator("#shards .hot:visible")).to_have_count(1)
    expect(page.locator(".shard").nth(3).locator(".hot")).to_be_visible()

    report({}, [])
    expect(page.locator("#pressure li")).to_have_count(0)
    expect(page.locator(".node[data-state=serving]")).to_have_count(NODES)
    expect(page.locator("#shards .hot:visible")).to_have_count(0)
    page.unroute_all(behavior="wait")


def test_pointing_at_a_node_picks_out_its_replicas(page):
    page.locator("#node-2").hover()
    expect(page.locator("#shards .replica:not(.dimmed)")).to_have_count(SHARDS)


def test_it_fits_a_phone(page):
    page.set_viewport_size({"width": 360, "height": 700})
    assert page.evaluate("document.documentElement.scrollWidth") <= 360


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        # Chromium's sandbox cannot run as root.
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"), chromium_sandbox=os.geteuid() != 0)


@pytest.fixture
def page(cluster, browser):
    """Every test also checks that the page throws nothing and asks nothing of any other host."""
    origin = f"http://{cluster.http(VIEWER)}/"
    errors, requests = [], []
    with browser.new_page() as tab:
        tab.on("pageerror", lambda error: errors.append(error))
        tab.on("request", lambda request: requests.append(request.url))
        tab.goto(origin)
        expect(tab.get_by_role("status")).to_contain_text("Every replica ")
        yield tab
    assert errors == []
    assert set(requests) == {origin, origin + "overview.json"}
