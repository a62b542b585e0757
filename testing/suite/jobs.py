"""What there is to run, and how many cores each part needs. Longer jobs come first, so that all end together."""

import json
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from schedule import Job

ROOT = Path(__file__).resolve().parents[2]
# Ten or twelve nodes under load.
TRIAL_CORES = 4
# A cluster that mostly waits, or one program of tests that start no nodes.
USUAL_CORES = 3
# What a job takes on average is not enough for its peaks, or for what a hypervisor steals, so these leave room.
CHAOS_CORES = 8
SCRIPT_CORES = 4
LOADED_SCRIPT_CORES = 10
# These take over two cores on average.
LOADED_SCRIPTS = {
    "failed_read_lifts_log_limit",
    "full_cluster_cannot_replace",
    "full_disk_slows_new_notary",
    "full_node_grows_as_it_catches_up",
    "large_cluster_maps_keep_dead_node",
    "lost_node_leaves_lone_writes_in_doubt",
    "narrow_link_slows_salvage_at_quota",
    "old_round_spends_the_reserve",
    "prompt_client_dropped",
    "restarted_peer_not_dialled",
    "restarting_laggard_fails_salvage",
    "restarting_node_fails_salvage",
    "salvage_doubles_memory",
    "scan_of_a_large_shard",
    "scan_over_a_narrow_link",
    "slow_clock_keeps_peeks",
    "slow_disk_holds_up_every_turn",
    "slow_disk_holds_up_resume",
    "slow_rack_holds_up_resume",
    "unread_file_jams_full_disk",
}
# The schedule gives no job more cores than there are.
EVERY_CORE = sys.maxsize
# These hold the nodes to a time that they meet only with cores to spare.
LONE_SCRIPTS = {"distant_leases_fail_in_a_restart", "distant_leases_fail_lone_writes", "slow_disks_heal_late", "small_salvage_heals_late"}
LONG_SCRIPTS = {"fast_restarts_fail_a_write"}
AUDIT_SAMPLE = [
    "contract:w4",
    "stale-majority:w4",
    "lost-registers:racks",
    "old-cluster:w4",
    "old-salvage:w4",
    "admitted-clone:safe-w4",
    "admitted-clone:w4",
    "readmission:safe-w4",
    "replaced-while-running:leased-racks",
]


def tests() -> list[Job]:
    rust = sorted(rust_tests(), key=lambda job: (job.name.startswith(("processes/", "http/")), -job.cores))
    documents = Job("examples in comments", ["cargo", "test", "--workspace", "--locked", "--doc"], USUAL_CORES, ROOT, is_confined=True)
    return [*pytest_files("clients"), *pytest_files("ops"), documents, *rust]


def faults() -> list[Job]:
    call("testing/build")
    call("testing/bugs/run", "--install")
    target = Path(json.loads(call("cargo", "metadata", "--no-deps", "--format-version=1"))["target_directory"])
    pawl, reports = str(target / "debug/pawl"), f"--out={target}/chaos-reports"
    scripts = [it.relative_to(ROOT / "testing") for it in sorted(ROOT.glob("testing/bugs/**/*.py")) if not it.stem.endswith("rig")]
    return [
        Job("upgrade", ["testing/upgrade/run", reports], 3 * TRIAL_CORES, ROOT, is_confined=True),
        # A short form of the independent check, so that it keeps up with the commands that it drives.
        Job("audit", ["testing/audit/run", "--pawl", pawl, "--only", *AUDIT_SAMPLE], 2 * TRIAL_CORES, ROOT, is_confined=True),
        *(Job(str(it), ["testing/bugs/run", f"testing/{it}"], cores_of(it), ROOT, {"PAWL": pawl}) for it in sorted(scripts, key=place_of)),
        # The other tests move shards under stock clients and the library. These are the remaining ways.
        # Each takes over five cores, and may fail no request.
        *(
            Job(f"grow-and-shrink {way}", [pawl, "chaos", "grow-and-shrink", way, reports], EVERY_CORE, ROOT)
            for way in ["--instances=8", "--proxies=2"]
        ),
    ]


def place_of(script: Path) -> tuple[bool, int]:
    return script.stem not in LONG_SCRIPTS, cores_of(script)


def cores_of(script: Path) -> int:
    if script.stem in LONE_SCRIPTS:
        return EVERY_CORE
    return LOADED_SCRIPT_CORES if script.stem in LOADED_SCRIPTS else SCRIPT_CORES


GROUPS: dict[str, Callable[[], list[Job]]] = {"tests": tests, "faults": faults}


def rust_tests() -> Iterator[Job]:
    """A test of the program starts a cluster, and so is a job by itself."""
    built = call("cargo", "test", "--workspace", "--locked", "--no-run", "--message-format=json-render-diagnostics")
    for message in map(json.loads, built.splitlines()):
        if not message.get("executable") or not message["profile"]["test"]:
            continue
        program, target, folder = message["executable"], message["target"], Path(message["manifest_path"]).parent
        crate, environment = folder.relative_to(ROOT), {"CARGO_MANIFEST_DIR": str(folder)}
        if crate != Path("tools/cli") or target["kind"] != ["test"]:
            cores = TRIAL_CORES if crate == Path("testing/sim") else USUAL_CORES
            yield Job(f"{crate} {target['name']}", [program], cores, folder, environment, is_confined=True)
            continue
        for line in call(program, "--list", "--format=terse").splitlines():
            name, cores = line.removesuffix(": test"), CHAOS_CORES if target["name"] == "chaos" else USUAL_CORES
            yield Job(f"{target['name']}/{name}", [program, "--exact", name], cores, folder, environment)


def pytest_files(part: str) -> list[Job]:
    run = f"testing/{part}/run"
    call(run, "--collect-only")
    files = sorted(ROOT.glob(f"testing/{part}/test_*.py"))
    return [Job(f"{part}/{file.name}", [run, file.name], USUAL_CORES, ROOT, {"PAWL_TESTS_INSTALLED": "1"}) for file in files]


def call(*command: str) -> str:
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False)
    if done.returncode:
        raise SystemExit(f"{done.stdout[-4000:]}\n`{' '.join(command)}` failed")
    return done.stdout
