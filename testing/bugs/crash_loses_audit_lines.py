"""A node answers a write before its audit log has the line, so a crash loses the line of an acknowledged write.

Each write to the log takes 0.3 s, and the node is killed as soon as the reply comes. In the control it gets SIGTERM.
"""

import signal

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    log = rig.root / "audit.jsonl"
    log.touch()
    slowly = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", "-P", log]
    slowly += ["-e", "trace=write", "-e", "inject=write:delay_enter=300ms"]
    rig.kill(0)
    for trial in range(2 if CONTROL else 20):
        rig.start(0, under=slowly, flags=["--audit-log", log])
        assert rig.await_ready(0, seconds=30)
        client, key = rig.client(0), f"key-{trial}-"
        assert until(lambda client=client, key=key: client("PAWL.SET", key, 1, "value") == "OK", 20)
        rig.kill(0, how=signal.SIGTERM if CONTROL else signal.SIGKILL)
        if key not in log.read_text():
            say(f"the log lacks {key}")
            return True
    return False


main(scenario)
