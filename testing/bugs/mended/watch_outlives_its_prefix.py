"""A proxy's watch said that nothing had changed, once its user had been added again without the key's prefix.

The proxy is paused meanwhile, so that it keeps its bookmarks. In the control the user gets the same prefixes again.
"""

import signal

from rig import CONTROL, Rig, main, say, until


def scenario(rig: Rig) -> bool:
    rig.form()
    add = ["user", "add", "tenant", "--role=reader", "--prefix=kept:"]
    rig.must(*add, "--prefix=lost:")
    process, proxy = rig.proxy("proxy", "--user=tenant")
    assert until(lambda: proxy("GET", "lost:fence") is None, 10), "the proxy reads nothing"
    [(_, cursor, _, _)] = proxy("PAWL.WATCH", 0, "lost:fence", 0)
    proxy.send("PAWL.WATCH", 3000, "lost:fence", cursor)

    process.send_signal(signal.SIGSTOP)
    rig.must("user", "remove", "tenant")
    rig.must(*add, *["--prefix=lost:"] * CONTROL)
    rig.put(0, "lost:fence", 1, "closed")
    process.send_signal(signal.SIGCONT)

    replies = [proxy.reply()]

    def is_decided() -> bool:
        replies.append(proxy("PAWL.WATCH", 0, "lost:fence", cursor))
        return proxy("GET", "kept:fence") is None and not str(replies[-1]).startswith("TRYAGAIN")

    assert until(is_decided, 15) and until(is_decided, 15), replies[-1]
    say("the last reply:", replies[-1])
    return [] in replies


main(scenario)
