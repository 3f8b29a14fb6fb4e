"""Runs `sluice bench` with these arguments, and watches its nodes' memory from outside."""

import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path


def nodes_under(scratch: str) -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text()
            if "\0node\0" in words and scratch in words:
                found.append(process)
    return found


def mib(process: Path, field: str) -> float:
    return int((process / "status").read_text().split(field)[1].split()[0]) / 1024


def files_mib(process: Path) -> float:
    """All that is in the folder of its arena."""
    arena = next(line for line in (process / "maps").read_text().split() if "/arena" in line)
    return sum(file.stat().st_blocks for file in Path(arena).parent.iterdir()) / 2048


def main() -> int:
    bench = subprocess.Popen(sys.argv[1:])
    scratch = sys.argv[sys.argv.index("--scratch") + 1]
    seen: set[Path] = set()
    resident = charged = 0.0
    while bench.poll() is None:
        for process in nodes_under(scratch):
            with suppress(OSError, IndexError, StopIteration):
                resident = max(resident, mib(process, "VmHWM:"))
                charged = max(charged, mib(process, "RssAnon:") + files_mib(process))
                seen.add(process)
        time.sleep(0.25)
    print(f"{len(seen)} nodes: peak resident {resident:.1f} MiB, heap and files {charged:.1f} MiB")
    return bench.returncode


sys.exit(main())
