"""Two nodes that have just been cut off together must not say WRONGPASS to a password that was made since.

They are a read quorum of the first shard, and the others are a write quorum of the second. They are frozen meanwhile,
so that they have had no time to notice the cut. In the control they are given that time.
The plan is the default, so a verdict waits for a majority of the voters.
"""

import json

from rig import CONTROL, ips, main, say, until

PAIR, OTHERS = [0, 1], [2, 3, 4, 5]


def is_called_wrong(rig, user):
    assert until(lambda: rig.ask(0, "AUTH", "nobody", "guess").startswith("WRONGPASS"), 30)
    client = rig.client(0, timeout=30)
    rig.pause(*PAIR)
    rig.cut(PAIR, OTHERS)
    # The operator does not reach them either.
    rig.rule(f"ip saddr != {ips(PAIR)} tcp dport {{7001, 7004}} reject with tcp reset")
    rig.must("user", "add", user, "--role", "reader")
    if CONTROL:
        rig.wake(*PAIR)
        assert until(lambda: client("AUTH", "nobody", "guess").startswith("LOADING"), 30)
    client.send("AUTH", user, (rig.dir / f"clients/{user}.password").read_text().strip())
    rig.wake(*PAIR)
    reply = client.reply()
    say(f"a stock client is told {reply!r}")
    rig.mend()
    return reply.startswith("WRONGPASS")


def scenario(rig, flags=()):
    placement = rig.root / "two-shards"
    placement.write_text(json.dumps([{"replicas": [*range(first, first + 5)], "notaries": []} for first in (0, 1)]))
    rig.form("abcdef", shards=2, flags=["--placement", placement, *flags])
    return any(is_called_wrong(rig, f"newcomer{trial}") for trial in range(1 if CONTROL else 5))


if __name__ == "__main__":
    main(scenario)
