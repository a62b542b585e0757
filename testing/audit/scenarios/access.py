"""What the operator has taken away must stay away, even from nodes that never heard or have forgotten."""

import json
import shutil
import time

from client import connect, login
from host import wait_until
from layouts import Shard
from trial import QUIET_PROXY, scenario

from .contract import fails


@scenario("A revoked password stays revoked, whatever is rolled back", "w4 notaries zones", leased=True)
def revocation(trial, host):
    """A user is removed while some nodes are cut off. Then as many as may restart do so, with the old list."""
    trial.require(host.operate("user", "add", "leaked", "--role=writer"), "a user can be added")
    leaked = login(trial.target, "leaked")
    host.start_proxy(QUIET_PROXY, "--user=leaked")
    links = [connect(trial.target, node, **leaked) for node in host.nodes] + [connect(trial.target, QUIET_PROXY)]
    for link in links:
        trial.require(wait_until(lambda link=link: not fails(link, "SET", "secret", "x"), 10), "its password works")
    old, ignorant = host.snapshot(), trial.most(Shard.writes)

    def shut_out(when):
        for _ in range(3):
            for command in (["GET", "secret"], ["SET", "secret", "y"]):
                trial.expect(all(fails(link, *command) for link in links), f"a revoked user cannot {command[0]} {when}")

    victims, bad = trial.most(Shard.heals, host.others(ignorant)), trial.may_spoil()
    host.cut(ignorant, rest=[*host.others(ignorant), "operator"])
    trial.require(host.exit_code("user", "remove", "leaked") == 3, "a write quorum shuts a user out, and the rest are awaited")
    shut_out("at once")
    host.kill(victims)
    host.restore(sorted(set(victims) & set(bad)), old)
    host.cut([*ignorant, *victims])
    host.mend_links([*ignorant, *victims], [*ignorant, *victims])
    host.start(victims)
    time.sleep(1)
    shut_out("among nodes with the old list")
    trial.heal()
    shut_out("after they have recovered")
    trial.expect(host.operate("user", "remove", "leaked"), "the removal succeeds once every node answers")
    trial.expect(connect(trial.target, 0).get("secret") == b"x", "nothing was written")


@scenario("The read-only folder changes nothing, and can be shut out", "w4 zones")
def observer(trial, host):
    """The read-only folder shows status and changes nothing. A copy is shut out, and a peer format can be required."""
    leaked = host.root / "leaked"
    shutil.copytree(host.dir / "observer", leaked)
    for words in (["status"], ["status", "--can-stop=0"], ["lost"]):
        trial.expect(not host.ask(*words, dir=leaked).returncode, f"the observer can run {words}")
    changes = [["stop"], ["salvage", "--yes", "--shard=0"], ["retire", "--yes", "--node=0"], ["observer"]]
    with trial.span("serves", trial.entrances()):
        for words in [*changes, ["reset", "k", "v", "--version=1", "--yes"], ["get", "k", "--json"], ["export"]]:
            trial.expect(host.ask(*words, dir=leaked).returncode, f"the observer cannot run {words}")
        trial.expect(not host.operate("require-format", "250"), "a format that the nodes lack cannot be required")
        trial.expect(host.operate("require-format"), "their own format can be")
        trial.expect(not host.operate("require-format", "1"), "and it cannot be lowered again")
        victims, bad = trial.most(Shard.heals), trial.may_spoil()
        trial.require(host.operate("observer"), "the observer can be replaced")
    trial.expect(host.ask("lost", dir=leaked).returncode, "the old folder is shut out")
    trial.restart(victims, bad, "old")
    trial.heal()
    trial.expect(host.ask("lost", dir=leaked).returncode, "it stays shut out after old manifests have come back")
    trial.expect(not host.ask("lost", dir=host.dir / "observer").returncode, "the new folder works")


@scenario("A node does not start on a manifest or a list of users that the host has edited", "w4 zones")
def forgeries(trial, host):
    """The node starts on the same file without the edit, so it is not the file's new layout that it refuses."""
    edits = [
        ("manifest.json", lambda body: body.update(insecure_clients=True)),
        ("manifest.json", lambda body: body.update(serial=body["serial"] + 1)),
        ("manifest.json", lambda body: body["nodes"][1].update(retired=True)),
        ("access.json", lambda body: body["users"][0].update(role="writer")),
    ]
    for name, edit in edits:
        path = host.root / "node-0" / name
        signed = json.loads(path.read_text())
        genuine = json.dumps(signed)
        edit(signed["body"])
        host.kill([0])
        host.faults["forged file"] += 1
        path.write_text(json.dumps(signed))
        trial.expect(host.refuses_to_start(0), f"a node refuses an edited {name}")
        path.write_text(genuine)
        host.start([0])
        trial.heal(sweep=False)
    trial.sweep([0])
