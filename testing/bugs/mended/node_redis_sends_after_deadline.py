"""With the settings of docs/clients.md, a client must not send a write after the program has given up on it.

A program with node-redis writes while its node restarts. Its deadline passes, so it makes a new client, as the manual says,
and writes a later value. The first client then connects again, and sends what it had queued.

The script follows the manual of the checkout in $PAWL_SOURCE, or else of the one around $PAWL, the script or the current
folder: it sets `disableOfflineQueue` or calls `destroy()` if the lines about node-redis name them. node-redis is taken from
$NODE_MODULES, or else from testing/clients/node_modules there (`npm ci`). The control sets `disableOfflineQueue`.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, PAWL, ip, main, say

PROGRAM = """
const { createClient } = require("redis");
const { setTimeout: sleep } = require("node:timers/promises");
const given = JSON.parse(process.argv[2]);
const lines = require("node:readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();
async function connect(node) {
  const socket = { ...node, tls: true, ca: given.ca, connectTimeout: 1000, socketTimeout: 3000, reconnectStrategy: 100 };
  const client = createClient({ username: "writer", password: given.password, pingInterval: 1000, socket, ...given.options });
  client.on("error", () => {});
  return await client.connect();
}
const set = (client, value) => Promise.race([client.set("key", value).catch(String), sleep(3000, "the deadline passed")]);
(async () => {
  const first = await connect(given.nodes[0]);
  console.log(await set(first, "first"));
  await lines.next();
  console.log(await set(first, "old"));
  if (given.destroys) first.destroy();
  console.log(await set(await connect(given.nodes[1]), "new"));
})();
"""


def checkout():
    places = [os.environ.get("PAWL_SOURCE"), *Path(PAWL).parents, *Path(__file__).resolve().parents, Path.cwd(), *Path.cwd().parents]
    return next(Path(it) for it in places if it and (Path(it) / "docs/clients.md").exists())


def scenario(rig):
    manual = " ".join(it for it in (checkout() / "docs/clients.md").read_text().splitlines() if "node-redis" in it)
    rig.form()
    given = {
        "ca": (rig.dir / "clients/ca.pem").read_text(),
        "password": (rig.dir / "clients/writer.password").read_text().strip(),
        "nodes": [{"host": ip(it), "port": 7000 + 3 * it} for it in (0, 1)],
        "options": {"disableOfflineQueue": CONTROL or "disableOfflineQueue" in manual},
        "destroys": "destroy" in manual,
    }
    (rig.root / "program.cjs").write_text(PROGRAM)
    os.environ["NODE_PATH"] = os.environ.get("NODE_MODULES", str(checkout() / "testing/clients/node_modules"))
    program = rig.spawn("program", ["node", rig.root / "program.cjs", json.dumps(given)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    rig.others.append(program)
    def hear():
        return program.stdout.readline().decode().strip()
    assert hear() == "OK", rig.log("program")

    # Node 0 restarts, and the program cannot reach it until it has written the later value.
    rig.rule(f"ip saddr 10.9.0.1 ip daddr {ip(0)} tcp dport 7000 tcp flags syn reject with tcp reset")
    rig.kill(0, how=signal.SIGTERM)
    rig.start(0)
    assert rig.await_ready(0, seconds=30)
    program.stdin.write(b"go\n")
    program.stdin.flush()
    say("SET key old:", hear())
    say("SET key new, on a new client:", reply := hear())
    assert reply == "OK" and rig.ask(2, "GET", "key", seconds=5) == "new"
    rig.mend()
    time.sleep(3)
    say("the key now holds", now := rig.ask(2, "GET", "key", seconds=5))
    return now == "old"


main(scenario, 100)
