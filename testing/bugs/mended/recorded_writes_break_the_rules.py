"""`pawl check` must find nothing in two loads of `pawl bench`: deletes that race writes, and hash writes that the network holds for 6 s.

--only=counts and --only=held play one of them. In the control nothing is deleted, and nothing is held.
--recorder=PROGRAM records and checks with another build than the cluster's, to judge an old release.
"""

import subprocess
import time

from rig import CONTROL, PAWL, ip, main, option, say, sh, until

RECORDER, PROXY = option("recorder", PAWL), 9
DELAY = 6
STRING = 'registers = [{ name = "flag", weight = 1, bytes = [64, 64], versioned = false }]'
HASH = 'registers = [{ name = "hash", weight = 1, bytes = [64, 64], versioned = false, fields = ["field"] }]'


def record(rig, name, workload, *flags):
    (rig.root / f"{name}.toml").write_text(workload)
    files = ["--dir", rig.dir, "--workload", rig.root / f"{name}.toml", "--history", rig.root / f"{name}.history"]
    rig.others.append(rig.spawn(name, [RECORDER, "bench", "--yes", "--no-check", "--warmup=0", *files, *flags]))
    return rig.others[-1]


def is_wrong(rig, *names):
    done = subprocess.run([RECORDER, "check", *(rig.root / f"{it}.history" for it in names)], capture_output=True, text=True)
    say(done.stdout)
    assert "linearizable" in done.stdout.lower(), done.stderr
    return done.returncode != 0


def counts(rig):
    workload = f"{STRING}\nreads_per_s = 300\nwrites_per_s = 600\ndelete_share = {0.0 if CONTROL else 0.5}"
    flags = ["--merchants=4", "--connections=20", "--routing=plain", "--duration=4"]
    assert record(rig, "counts", workload, *flags).wait() == 0, rig.log("counts")
    return is_wrong(rig, "counts")


def held(rig):
    """One proxy gives its writes up, and another then writes. Earlier, a third has written whose clock is fast."""
    workload = f"{HASH}\nreads_per_s = 10\nwrites_per_s = 0\nrotations_per_s = 100\nmerchants = 20\nconnections = 20"

    def write(name, proxy, delay=0):
        start = time.time() + 8
        flags = [f"--proxies={ip(PROXY + proxy)}:6379", f"--machine={proxy}", "--duration=0.3"]
        load = record(rig, name, workload, *flags, *[f"--start-at={start}"] * bool(delay))
        if delay:
            time.sleep(max(0, start + 0.1 - time.time()))
        relays.round_trip = 2 * delay
        assert load.wait() == 0, rig.log(name)

    relays = rig.relay([PROXY], rig.nodes)
    for proxy in range(2):
        rig.remote_proxy(PROXY + proxy, 6379)
    fast = [*rig.machine(PROXY + 2), "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", "+1h"]
    rig.begin("proxy", "--listen", "0.0.0.0:6379", "--allow-remote", on=fast)
    assert until(lambda: ":6379 " in sh(*rig.machine(PROXY + 2), "ss", "-ltn"), 30), rig.log("proxy")
    write("fast", 2)
    write("first", 0)
    write("held", 0, 0 if CONTROL else DELAY)
    write("later", 1)
    time.sleep(DELAY)
    reads = f"{HASH}\nreads_per_s = 500\nwrites_per_s = 0\nzipf = 0.0\nmerchants = 20\nconnections = 20"
    assert record(rig, "reads", reads, "--duration=1").wait() == 0, rig.log("reads")
    return is_wrong(rig, "fast", "first", "held", "later", "reads")


def scenario(rig):
    rig.form()
    return any([part(rig) for part in (counts, held) if option("only", "") in part.__name__])


main(scenario)
