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
        f"returned {returned}, nodes sent {(sent() - before) // len(times)},"
        f" packets both ways {min(crossed)}, {statistics.median(times) * 1e3:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("field", help="a .npy file with a model's real values")
    values = np.resize(np.load(parser.parse_args().field).astype("float32"), SHAPE)
    with tempfile.TemporaryDirectory() as cluster:
        sizes = ["--nodes", "5", "--memory", "512MiB", "--flash", "0"]
        subprocess.run(["sluice", "up", "--dir", cluster, *sizes], capture_output=True, check=True)
        try:
            for packing in "off", "on":
                os.environ["SLUICE_PACKING"] = packing
                with sluice.connect(Path(cluster, "cluster.json")) as client:
                    put_tiles(client, packing, values)
                    step = client.reader(packing, "a").next()
                    for name, read in reads_of(step).items():
                        print(f"packing {packing}, {name}: {measure(client, read)}", flush=True)
                    step.release()
        finally:
            down = ["sluice", "down", "--dir", cluster, "--discard"]
            subprocess.run(down, capture_output=True, check=True)


if __name__ == "__main__":
    main()
