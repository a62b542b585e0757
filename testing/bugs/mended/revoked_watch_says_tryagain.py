"""Through a proxy, a revoked password's watch ended with TRYAGAIN if the proxy's new connections were slow to be refused.

Here they are held up altogether. In the control the user's password is only rotated, so the watch must end with no change.
"""

from rig import CONTROL, Rig, main, say, until

KEYS = [f"key{number}" for number in range(8)]


def scenario(rig: Rig) -> bool:
    rig.form(shards=4)
    rig.must("user", "add", "leaver", "--role=reader")
    proxies = [rig.proxy(f"proxy{number}", "--user=leaver")[1] for number in range(8)]
    for count, proxy in enumerate(proxies, 1):
        assert until(lambda proxy=proxy: proxy("MGET", *KEYS) == [None] * len(KEYS), 10), "the proxy reads nothing"
        states = proxy("PAWL.WATCH", 0, *(word for key in KEYS[:count] for word in (key, 0)))
        proxy.sock.settimeout(30)
        proxy.send("PAWL.WATCH", 10_000, *(word for state in states for word in state[:2]))
    ports = ", ".join(str(7000 + 3 * node) for node in rig.nodes)
    rig.rule(f"tcp dport {{{ports}}} tcp flags syn drop")
    rig.must("user", "rotate" if CONTROL else "remove", "leaver")
    replies = [proxy.reply() for proxy in proxies]
    say(*{str(reply)[:60] for reply in replies})
    return any(reply != [] if CONTROL else not str(reply).startswith("NOPERM") for reply in replies)


main(scenario)
