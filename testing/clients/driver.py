"""Lets one test speak through any client library.

A driver is a small program around one library. Its argument says, in JSON, where to connect and
as whom. It reads a command from each line of its input, as a JSON array, and prints a line that
is either {"reply": ...} or {"error": "..."}.
"""

import json
import select
import subprocess
import sys
from pathlib import Path

from cluster import BUILD

DRIVERS = Path(__file__).parent / "drivers"
LIBRARIES = {
    "redis-py": [sys.executable, DRIVERS / "redis_py.py"],
    "ioredis": ["node", DRIVERS / "ioredis.mjs"],
    # It does not give its name.
    "iovalkey": ["node", DRIVERS / "ioredis.mjs"],
    "node-redis": ["node", DRIVERS / "node_redis.mjs"],
    "redis-rs": [BUILD / "examples" / "redis_rs_driver"],
}
# Of these, only the settings for TLS are tested.
TLS_LIBRARIES = {**LIBRARIES, "redis.asyncio": [sys.executable, DRIVERS / "redis_py_asyncio.py"]}


class Refused(Exception):
    """The library reported an error."""


class Driver:
    def __init__(self, library, cluster, mode, user="writer", **overrides):
        target = {
            "library": library,
            "cluster": mode == "cluster",
            "ports": cluster.ports,
            "ca": cluster.ca,
            "user": user,
            "password": cluster.password(user),
            **overrides,
        }
        self.process = subprocess.Popen(
            [*TLS_LIBRARIES[library], json.dumps(target)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )

    def submit(self, *command):
        """Sends a command without waiting for the answer."""
        print(json.dumps([str(word) for word in command]), file=self.process.stdin, flush=True)

    def __call__(self, *command):
        self.submit(*command)
        assert select.select([self.process.stdout], [], [], 20)[0], "the library hangs"
        line = self.process.stdout.readline()
        assert line, "the driver has exited"
        answer = json.loads(line)
        if "error" in answer:
            raise Refused(answer["error"])
        return answer["reply"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
