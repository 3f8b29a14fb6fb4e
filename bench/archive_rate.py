"""Times `sluice archive` on a backlog, beside what its compressor and its disk allow.

The archive and the bare compressor get the same cores, and the cluster gets the others.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numcodecs
import numpy as np
from numpy.typing import NDArray

import sluice

MIB = 2**20
# The arrays in a step, the KiB of each, and the archive's options.
CASES: dict[str, tuple[int, int, list[str]]] = {
    "large": (4, 65536, []),
    "single": (1, 8192, []),
    "medium": (100, 1024, []),
    "small": (500, 16, []),
    "mean": (4, 32768, ["--mean", "24"]),
    "announced": (4, 32768, ["--mean", "24"]),
}


def like(field: NDArray[np.float32], count: int) -> NDArray[np.float32]:
    """Copies of the field, each scaled otherwise, so that no compressor sees a repeat."""
    scales = np.random.default_rng().uniform(1, 1.01, -(-count // field.size)).astype("float32")
    return np.outer(scales, field).ravel()[:count]


def seconds(threads: int, tasks: int, work: Callable[[int], object]) -> float:
    start = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(tasks)))
    return time.monotonic() - start


def compressor_rate(rows: NDArray[np.float32], cores: int) -> float:
    # Each call takes 8 MiB, in blocks like the archive's, so that Python's own time does not count.
    values = rows.ravel()[: 2 * MIB]
    codec = numcodecs.Blosc("zstd", 1, numcodecs.Blosc.SHUFFLE, min(rows[0].nbytes, MIB))
    tasks = 64 * cores
    return tasks * values.nbytes / seconds(cores, tasks, lambda _: len(codec.encode(values)))


def disk_rate(folder: Path, threads: int) -> float:
    contents = os.urandom(16 * MIB)

    def write(number: int) -> None:
        with (folder / str(number)).open("wb", buffering=0) as file:
            file.write(contents)
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    folder.mkdir()
    rate = 128 * len(contents) / seconds(threads, 128, write)
    shutil.rmtree(folder)
    return rate


def watch(command: list[str]) -> tuple[float, float, int]:
    """Its wall and CPU seconds, and its peak KiB. That of `wait4` includes this process."""
    start, peak = time.monotonic(), 0
    before = os.times()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            peak = int(found[1]) if found else peak
            time.sleep(0.01)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return time.monotonic() - start, sum(os.times()[2:4]) - sum(before[2:4]), peak


def measure(case: str, given: argparse.Namespace, folder: Path) -> str:
    arrays, kib, options = CASES[case]
    values = like(np.load(given.field).astype("float32"), arrays * kib * 256).reshape(arrays, -1)
    steps = min(256, given.mib * MIB // values.nbytes)
    layout = sluice.Declaration(
        [sluice.Array(f"v{n}", "float32", values.shape[1]) for n in range(arrays)],
        consumers={"archive": 1},
        attrs={"sluice_checkpoint": 0} if case == "announced" else {},
    )
    with sluice.connect().writer(case) as writer:
        for step in range(steps):
            writer.put(step, {f"v{n}": row for n, row in enumerate(values)}, layout)
    everywhere = os.sched_getaffinity(0)
    os.sched_setaffinity(0, range(given.cores))
    threads = 2 * given.cores
    compressor = compressor_rate(values, given.cores)
    disk = disk_rate(folder / "bare", threads)
    out = folder / case
    command = ["sluice", "archive", case, "--to", str(out), "--threads", str(threads), *options]
    wall, cpu, peak_kib = watch(command)
    os.sched_setaffinity(0, everywhere)
    sizes = [path.stat().st_size for path in out.rglob("*") if path.is_file()]
    shutil.rmtree(out)
    raw = steps * values.nbytes
    ratio = raw / sum(sizes)
    return (
        f"{case}: {raw / wall / 1e6:.0f} MB/s, {raw / wall / min(compressor, disk * ratio):.0%} of"
        f" the limit (compressor {compressor / 1e6:.0f}, disk {disk / 1e6:.0f} x {ratio:.2f});"
        f" {wall:.2f} s, CPU {cpu:.1f} s, {peak_kib / 1024:.0f} MiB,"
        f" {raw / len(sizes) / MIB:.1f} MiB a file"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("field", help="a .npy file with a model's real values")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--mib", type=int, default=6144, help="of each backlog")
    parser.add_argument("--dir", default="/var/tmp", help="on the disk that is to be written")
    given = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(range(given.cores)))
    with tempfile.TemporaryDirectory(dir=given.dir) as folder:
        cluster = os.environ["SLUICE_CLUSTER"] = f"{folder}/cluster"
        up = [
            "sluice",
            "up",
            "--dir",
            cluster,
            "--nodes",
            "5",
            "--memory",
            f"{given.mib * 2 // 3}MiB",
        ]
        subprocess.run(up, stdout=subprocess.DEVNULL, check=True)
        try:
            for case in given.cases:
                print(measure(case, given, Path(folder)), flush=True)
        finally:
            down = ["sluice", "down", "--dir", cluster, "--discard"]
            subprocess.run(down, stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
