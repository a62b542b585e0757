"""What there is to build, check and run."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from schedule import ROOT, TARGET, Job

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
# They test how the log and the commands use a file system, so theirs is a real one.
ON_DISK = ("enclave/disk ", "ops/test_flushes.py")


def beside_the_build(name: str, *command: str) -> Job:
    """It yields to the build, which has the longest chain of steps."""
    return Job(name, ["nice", "-n19", *command], environment={"SUITE_LIMIT_S": "inf"})


def installation(part: str) -> Job:
    return beside_the_build(f"install for {part}", f"testing/{part}/run", "--install")


def checks() -> list[Job]:
    return [
        beside_the_build("check format", "cargo", "fmt", "--all", "--check"),
        beside_the_build("check clippy", "cargo", "clippy", "--workspace", "--all-targets", "--locked", "--", "-D", "warnings"),
        beside_the_build("check Python", "testing/lint/run"),
    ]


def checks_of_slow_suites() -> list[Job]:
    """Those take too long to run in CI, but they must keep up with the source."""
    return [
        beside_the_build("check fuzz targets", "cargo", "check", "--manifest-path=testing/fuzz/Cargo.toml"),
        beside_the_build("check trusting-build", "testing/mutations/trusting-build", "--check"),
    ]


class Build:
    def __init__(self, profile: str) -> None:
        self.profile = profile
        self.folder = TARGET / ("debug" if profile == "dev" else profile)
        self.cargo_test = ["cargo", "test", "--workspace", "--locked", f"--profile={profile}"]
        self.job = Job("build", [*self.cargo_test, "--no-run"], environment={"SUITE_LIMIT_S": "inf"})

    def python_tests(self) -> Iterator[Job]:
        environment = {"PAWL_TESTS_INSTALLED": "1", "PAWL_BUILD": str(self.folder)}
        for part in ("clients", "ops"):
            run = f"testing/{part}/run"
            needs = (installation(part),)
            for file in sorted(ROOT.glob(f"testing/{part}/test_*.py")):
                name = f"{part}/{file.name}"
                yield Job(name, [run, file.name], ROOT, environment, needs, name.startswith(ON_DISK))

    def rust_tests(self) -> Iterator[Job]:
        """They are known only once they are built. A test of the program starts a cluster, and so is a job by itself."""
        yield Job("examples in comments", [*self.cargo_test, "--doc", "--offline"])
        for message in map(json.loads, lines_of(*self.cargo_test, "--no-run", "--quiet", "--message-format=json")):
            if not message.get("executable") or not message["profile"]["test"]:
                continue
            program, target, folder = message["executable"], message["target"], Path(message["manifest_path"]).parent
            crate = folder.relative_to(ROOT)
            # So a commit's property tests pass every time or never. `cargo test` draws new cases.
            environment = {"CARGO_MANIFEST_DIR": str(folder), "CARGO_NET_OFFLINE": "true", "PROPTEST_RNG_SEED": "1"}
            if crate != Path("tools/cli") or target["kind"] != ["test"]:
                name = f"{crate} {target['name']}" + " (program)" * (target["kind"] == ["bin"])
                yield Job(name, [program], folder, environment, is_on_disk=name.startswith(ON_DISK))
                continue
            for line in lines_of(program, "--list", "--format=terse"):
                test = line.removesuffix(": test")
                yield Job(f"{target['name']}/{test}", [program, "--exact", test], folder, environment)

    def faults(self) -> Iterator[Job]:
        pawl, reports = str(self.folder / "pawl"), f"--out={TARGET}/chaos-reports"
        environment = {"PAWL": pawl}

        # It checks a dozen copies one after another, so beside the build it would keep every test waiting.
        yield Job("check mutations", ["testing/mutations/run", "--check"], ROOT, {"CARGO_NET_OFFLINE": "true", "CARGO_BUILD_JOBS": "2"})

        upgrade = ["testing/upgrade/run", f"--profile={self.profile}"]
        yield Job("upgrade", [*upgrade, reports], ROOT, environment, (beside_the_build("build for upgrade", *upgrade, "--build"),))

        # A short form of the independent check, so that it keeps up with the commands that it drives.
        needs = (beside_the_build("install for audit", "testing/audit/run", "--help"),)
        for trial in AUDIT_SAMPLE:
            audit = 'exec testing/audit/run --pawl "$PAWL" --out "$TMPDIR/audit" --only "$0"'
            yield Job(f"audit {trial}", ["sh", "-c", audit, trial], ROOT, environment, needs)

        yield from self.scripts(set(ROOT.glob("testing/bugs/**/*.py")) - timed_scripts())

        # The other tests move shards under stock clients and the library. These are the remaining ways.
        for way in ("--instances=8", "--proxies=2"):
            yield Job(f"grow-and-shrink {way}", [pawl, "chaos", "grow-and-shrink", way, reports])

    def scripts(self, paths: set[Path]) -> Iterator[Job]:
        needs = (beside_the_build("install for bugs", "testing/bugs/run", "--install"), installation("clients"))
        environment = {"PAWL": str(self.folder / "pawl")}
        for script in sorted(paths):
            if not script.stem.endswith("rig"):
                name = str(script.relative_to(ROOT / "testing"))
                yield Job(name, ["testing/bugs/run", f"testing/{name}"], ROOT, environment, needs, is_open_bug=script.parent.name == "bugs")


def timed_scripts() -> set[Path]:
    lines = (ROOT / "testing/bugs/timed.txt").read_text().splitlines()
    return {ROOT / f"testing/bugs/mended/{name}.py" for name in lines if not name.startswith("#")}


def lines_of(*command: str) -> list[str]:
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
