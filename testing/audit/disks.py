"""What a host can do to a node's state folder."""

import shutil
from contextlib import suppress

BAD_DISKS = ["old", "empty", "damaged", "torn", "mixed", "foreign"]


def spoil(state, kind, earlier, foreign, random):
    """`earlier` lists old copies of this folder, and `foreign` those of other nodes."""
    match kind:
        case "old":
            replace(state, random.choice(earlier))
        case "foreign":
            replace(state, random.choice(foreign))
        case "empty":
            shutil.rmtree(state, ignore_errors=True)
        case "mixed":
            for source in (random.choice(earlier), random.choice(earlier), random.choice(foreign)):
                copy(source, state)
            for path in sorted(state.glob("*")):
                if random.random() < 0.3:
                    path.unlink()
        case "damaged" | "torn":
            for path in sorted(state.glob("*")):
                data = bytearray(path.read_bytes())
                # Files end in unused zeros, where damage would test little.
                at = random.randrange(len(data.rstrip(b"\0")) + 1)
                data[at : at + 16 if kind == "damaged" else None] = random.randbytes(16)
                path.write_bytes(data)


def replace(state, source):
    shutil.rmtree(state, ignore_errors=True)
    copy(source, state)


def copy(source, destination):
    """A node that was not yet added, or is a notary only, has no folder to copy."""
    if source.exists():
        with suppress(shutil.Error):  # Compaction may take a file away meanwhile.
            shutil.copytree(source, destination, dirs_exist_ok=True)


def bytes_written(state):
    return sum(len(path.read_bytes().rstrip(b"\0")) for path in state.glob("*.seg"))
