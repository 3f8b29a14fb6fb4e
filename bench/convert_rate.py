"""Times `sluice convert` beside `nccopy`, on the same cores and at the same level of deflate.

nccopy starts from a netCDF file that is not compressed, and sluice from an archive of the same
values. Both are in the page cache. Only sluice syncs its file.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import sluice

MIB = 2**20
# The arrays in a step, and the shape of each.
CASES = {"large": (2, (16, 360, 720)), "small": (100, (96, 144))}


def timed(*words: object) -> tuple[float, float, float]:
    """Seconds, CPU seconds, and the most MiB of memory. GNU time's child has none of ours."""
    start = time.monotonic()
    command = ["/usr/bin/time", "-f", "%U %S %M", *map(str, words)]
    ended = subprocess.run(command, check=True, capture_output=True)
    user, system, memory = map(float, ended.stderr.split()[-3:])
    return time.monotonic() - start, user + system, memory / 1024


def fill_archive(folder: Path, cluster: Path, case: str, steps: int) -> None:
    """The fields are smooth, with noise and with a third of land."""
    count, shape = CASES[case]
    y, x = np.meshgrid(*(np.linspace(0, 6, length) for length in shape[-2:]), indexing="ij")
    dims = ("z", "y", "x")[-len(shape) :]
    names = [f"a{number}" for number in range(count)]
    arrays = [sluice.Array(name, "float32", shape, dims=dims, fill=1e20) for name in names]
    arrays.append(sluice.Array("time", "float64", units="hours since 2000-01-01"))
    words = ["sluice", "archive", folder.name, "--to", str(folder), "--cluster", str(cluster)]
    archive = subprocess.Popen(words, stdout=subprocess.DEVNULL)
    draw = np.random.default_rng(0)
    with sluice.connect(cluster).writer(folder.name) as model:
        for step in range(steps):
            noise = draw.standard_normal((count, *shape), "float32") / 50
            fields = np.where(np.sin(x) * np.sin(y) > 0.2, 1e20, 285 + 9 * np.sin(y) + noise)
            values = dict(zip(names, fields.astype("float32"), strict=True))
            values["time"] = np.array(float(step))
            model.put(step, values, sluice.Declaration(arrays, consumers={"archive": 1}))
    assert archive.wait() == 0


def compare(folder: Path, levels: list[int], runs: int) -> None:
    plain, out = folder.with_suffix(".plain.nc"), folder.with_suffix(".nc")
    timed("sluice", "convert", folder, "--to", plain, "--deflate", 0)
    print(f"{folder.name}: {plain.stat().st_size / MIB:.0f} MiB")
    for level in levels:
        ours = ["sluice", "convert", folder, "--to", out, "--deflate", level]
        for name, words in {
            "nccopy": ["nccopy", "-s", "-d", level, plain, out],
            "sluice, 1 thread": [*ours, "--threads", 1],
            "sluice": ours,
        }.items():
            times = []
            for _ in range(runs):
                out.unlink(missing_ok=True)
                times.append(timed(*words))
            seconds, cpu, memory = map(statistics.median, zip(*times, strict=True))
            print(
                f"  -d{level} {name}: {seconds:.2f} s, {cpu:.2f} s of CPU, {memory:.0f} MiB, "
                f"file {out.stat().st_size / MIB:.1f} MiB"
            )
    plain.unlink()
    out.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--steps", type=int, nargs="+", default=[4, 40])
    parser.add_argument("--levels", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Path(scratch, "cluster")
        up = ["sluice", "up", "--dir", cluster, "--nodes", "3", "--memory", "1GiB"]
        subprocess.run(list(map(str, up)), check=True, stdout=subprocess.DEVNULL)
        try:
            for case in options.cases:
                for steps in options.steps:
                    folder = Path(scratch, f"{case}-{steps}")
                    fill_archive(folder, cluster, case, steps)
                    compare(folder, options.levels, options.runs)
        finally:
            down = ["sluice", "down", "--dir", str(cluster), "--discard"]
            subprocess.run(down, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
