"""Two replicas of a cluster with majorities are frozen, replaced, and thawed out of reach of the rest. Their clocks miss the pause.

The pair is a read quorum, and has only just been checked. It must not give the old value, to a stock client or to a proxy.
With --stopped or --slow they are only cut off, and their clocks stand still or run at a hundredth of their rate.
In the control the clocks are right.
"""

import time

from rig import CONTROL, flag, main, say, sh, until

PAIR, OTHERS = [0, 1], [2, 3, 4, 5, 6, 7]
# While the file exists, time passes at RATE percent.
CLOCK = """
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long long last, shown;
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return syscall(SYS_clock_gettime, clock, time);
    pthread_mutex_lock(&lock);
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, time);
    long long now = time->tv_sec * 1000000000ll + time->tv_nsec, step = now - last;
    if (last && !access(CHEAT, F_OK)) step = step > 1000000000 ? 0 : step * RATE / 100;
    last = now, shown += step;
    time->tv_sec = shown / 1000000000, time->tv_nsec = shown % 1000000000;
    pthread_mutex_unlock(&lock);
    return 0;
}
"""


def scenario(rig):
    rig.form(racks="abcdefgh", notaries=True)
    rate = 0 if flag("stopped") else 1 if flag("slow") else 100
    cheat, library = rig.root / "cheat", rig.root / "clock.so"
    sh("cc", "-shared", "-fPIC", f'-DCHEAT="{cheat}"', f"-DRATE={rate}", "-o", library, "-xc", "-", input=CLOCK)
    rig.kill(*PAIR)
    rig.start(*PAIR, under=["env", f"LD_PRELOAD={library}"])
    assert rig.await_ready(*PAIR, seconds=30)
    rig.put(0, "key", 1, "old")
    writer = rig.client(2)
    # The proxy reaches only the pair.
    rig.rule(f"tcp flags syn tcp dport {{{','.join(str(7000 + 3 * node) for node in OTHERS)}}} reject with tcp reset")
    readers = [rig.proxy("proxy")[1], rig.client(0)]
    assert until(lambda: all(it("PAWL.GET", "key") == [1, "old"] for it in readers), 20)
    if not CONTROL:
        cheat.touch()
    if rate == 100:
        rig.pause(*PAIR)
    rig.cut(PAIR, [*OTHERS, 100, 101])
    rig.clone(*PAIR, callers=[*OTHERS, 100, 101])
    assert rig.await_clones(*PAIR, seconds=40)
    assert until(lambda: writer("PAWL.SET", "key", 2, "new") == "OK", 20)
    for reader in readers:
        reader.send("PAWL.GET", "key")
    rig.wake(*PAIR)
    replies = [reader.reply() for reader in readers]
    time.sleep(0.1)
    replies += [reader("PAWL.GET", "key") for reader in readers]
    say("the proxy and the node, twice:", replies)
    return [1, "old"] in replies


main(scenario)
