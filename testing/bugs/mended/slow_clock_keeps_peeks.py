"""A node that was retired while it was cut off, and whose host has stopped its clock, shows its old values to a revoked password.

The connection was open before the cut. In the control the clock runs.
"""

import struct

from rig import CONTROL, ip, main, say, sh, until

CUT_OFF, OTHERS = 4, [0, 1, 2, 3, 5]
KEY = struct.pack("<H", 3) + b"key"
READ, FAILED, FOUND = 3, 3, 4
VALUE = b"as it was at the cut"
CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static __thread struct timespec last;
    if (clock != CLOCK_MONOTONIC) return syscall(SYS_clock_gettime, clock, time);
    if (!last.tv_sec || access(STOP, F_OK)) syscall(SYS_clock_gettime, clock, &last);
    *time = last;
    return 0;
}
"""


def is_shown(client):
    """Reads as the library does, and passes over any advice."""
    call = struct.pack("<QHQB", 1, 0, 0, READ) + KEY
    client.sock.sendall(struct.pack("<I", len(call)) + call)
    while True:
        reply = client.file.read(struct.unpack("<I", client.file.read(4))[0])
        if reply[8] in (FAILED, FOUND):
            return VALUE in reply


def scenario(rig):
    rig.form()
    rig.must("add", ip(5), "--rack", "f")
    rig.install(5)
    stop, library = rig.root / "stop", rig.root / "clock.so"
    sh("cc", "-shared", "-fPIC", f'-DSTOP="{stop}"', "-o", library, "-xc", "-", input=CLOCK)
    rig.kill(CUT_OFF)
    rig.start(5)
    rig.start(CUT_OFF, under=["env", f"LD_PRELOAD={library}"])
    assert rig.await_ready(CUT_OFF)
    rig.put(CUT_OFF, "key", 1, VALUE)
    thief = rig.client(CUT_OFF, "reader", timeout=30)
    thief.send("PAWL.DIRECT", 7)
    thief.file.read(int(thief.file.readline()[1:]) + 2)
    assert until(lambda: is_shown(thief), 20)
    if not CONTROL:
        stop.touch()
    rig.cut([CUT_OFF], OTHERS)
    rig.rule(f"ip daddr {ip(CUT_OFF)} tcp dport {7001 + 3 * CUT_OFF} drop")
    if rig.tell("user", "remove", "reader") != 0:
        rig.must("retire", "--yes", "--node", CUT_OFF)
        rig.must("user", "remove", "reader")
    try:
        return is_shown(thief)
    except (OSError, struct.error) as cause:
        say("the connection has ended:", cause)
        return False


main(scenario)
