"""One unreadable segment makes `--forget-disk-keys` say "run this again later" for ever, and nothing names the cause.

With --control the segment can be read.
"""

from keyrig import restarts, through
from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.load(100, 100)
    rig.kill(3)
    segment = min(rig.state(3).glob("*.seg"))
    inject = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", "-P", segment, "-e", "trace=read", "-e", "inject=read:error=EIO"]
    rig.start(3, under=[] if CONTROL else inject)
    assert until(lambda: rig.ready(3, "/readyz/disk"), 20)
    through(rig)
    through(rig, "--finish")
    code, text = rig.pawl("rotate-keys", "--forget-disk-keys", "--yes")
    say(f"exit {code}:", text)
    assert restarts(rig, 3)
    through(rig, "--forget-disk-keys")
    return not CONTROL and "unread" not in text


main(scenario)
