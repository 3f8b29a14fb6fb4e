"""What thin reads and statistics move, and how long they take.

Run it in a network namespace of its own, since it counts all that crosses the loopback device.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray

import sluice

SHAPE = (32, 1024, 2048)
TILE = (256, 512)


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def put_tiles(client: sluice.Client, stream: str, values: NDArray[np.float32]) -> None:
    corners = [(y, x) for y in range(0, SHAPE[1], TILE[0]) for x in range(0, SHAPE[2], TILE[1])]
    array = sluice.Array("v", "float32", SHAPE, dims=("z", "y", "x"), fill=1e20)
    layout = sluice.Declaration([array], participants=len(corners), consumers={"a": 1})
    for rank, (y, x) in enumerate(corners):
        with client.writer(stream, rank) as writer:
            tile = values[:, y : y + TILE[0], x : x + TILE[1]]
            writer.put(0, {"v": tile}, layout, start=(0, y, x))


def reads_of(step: sluice.Step) -> dict[str, Callable[[], Any]]:
    lazy = step.to_xarray(lazy=True)["v"]
    rng = np.random.default_rng(1)
    y, x = (xarray.DataArray(rng.integers(0, length, 10_000), dims="p") for length in SHAPE[1:])
    return {
        "all": lambda: step["v"][:],
        "every 2nd": lambda: step["v"][:, ::2, ::2],
        "every 8th": lambda: step["v"][:, ::8, ::8],
        "every 64th": lambda: step["v"][:, ::64, ::64],
        "2 rows": lambda: lazy.isel(y=[1, 998]).values,
        "10,000 stations": lambda: lazy.isel(y=y, x=x).values,
        "2 stations": lambda: lazy.isel(y=y[:2], x=x[:2]).values,
        "mean": lambda: np.float64(step["v"].statistics().mean),
    }


def measure(client: sluice.Client, read: Callable[[], Any]) -> str:
    def sent() -> int:
        return sum(node.usage.sent_bytes for node in client.status().nodes)

    times, crossed, before = [], [], sent()
    for _ in range(5):
        start, counted = time.monotonic(), loopback_bytes()
        returned = read().nbytes
        times.append(time.monotonic() - start)
        crossed.append(loopback_bytes() - counted)
    return (
        f"returned {returned}, sent {(sent() - before) // len(times)},"
        f" on the wire {min(crossed)}, {statistics.median(times) * 1e3:.1f} ms"
    )


def stall_beside(cluster: Path, stream: str, read: Callable[[], Any]) -> str:
    """Of puts of 16 MiB, while another client reads without a pause."""
    values = np.random.default_rng(1).integers(0, 256, 16 << 20, np.uint8)
    layout = sluice.Declaration([sluice.Array("v", "uint8", values.shape)], keep_newest=True)

    def produce() -> list[float]:
        moments = [time.monotonic()]
        with sluice.connect(cluster) as client, client.writer(stream) as writer:
            for step in range(200):
                writer.put(step, {"v": values}, layout)
                moments.append(time.monotonic())
        return moments

    with ThreadPoolExecutor(1) as pool:
        producing = pool.submit(produce)
        while not producing.done():
            read()
    median, slow = np.percentile(np.diff(producing.result()), [50, 99]) * 1e3
    return f"median {median:.1f} ms, p99 {slow:.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("field", help="a .npy file with a model's real values")
    values = np.resize(np.load(parser.parse_args().field).astype("float32"), SHAPE)
    with tempfile.TemporaryDirectory() as cluster:
        file = Path(cluster, "cluster.json")
        sizes = ["--nodes", "5", "--memory", "512MiB", "--flash", "0"]
        subprocess.run(["sluice", "up", "--dir", cluster, *sizes], capture_output=True, check=True)
        try:
            for packing in "off", "on":
                os.environ["SLUICE_PACKING"] = packing
                with sluice.connect(file) as client:
                    put_tiles(client, packing, values)
                    step = client.reader(packing, "a").next()
                    print(f"With packing {packing}:")
                    reads = reads_of(step)
                    for name, read in reads.items():
                        print(f"{name}: {measure(client, read)}")
                    reads["nothing"] = lambda: time.sleep(0.01)
                    for name in "nothing", "mean", "all":
                        stall = stall_beside(file, f"{packing}-{name}", reads[name])
                        print(f"put beside {name}: {stall}")
                    step.release()
        finally:
            down = ["sluice", "down", "--dir", cluster, "--discard"]
            subprocess.run(down, capture_output=True, check=True)


if __name__ == "__main__":
    main()
