"""columns.py SLUICE FIELDS: the CPU time for reads of a raw step and of a packed one.

FIELDS is a folder with float32 .npy files of 50 levels.
SLUICE_CLUSTER names ten idle nodes. The time is theirs, but the reader's for `all`.
"""

import os
import statistics
import sys
import time
from pathlib import Path

import numpy as np

import sluice

fields = [f for f in map(np.load, sorted(Path(sys.argv[2]).glob("*_f32.npy"))) if len(f) == 50]
fields = {f"a{i}": np.roll(fields[i % len(fields)], i, 0) for i in range(80)}
reads = {
    "column": np.s_[:, :, 30:31],
    "profile": np.s_[:, 40:41, 30:31],
    "section": np.s_[:, 40:41],
    "level": np.s_[7:8],
    "all": np.s_[:],
}


def is_node(process: Path) -> bool:
    try:
        return process.joinpath("exe").resolve() == Path(sys.argv[1]).resolve() and (
            process / "ns/net"
        ).samefile("/proc/self/ns/net")
    except OSError:
        return False


tasks = [
    task
    for process in Path("/proc").glob("[0-9]*")
    if is_node(process)
    for task in process.glob("task/*")
    if (task / "comm").read_text() == "data\n"
]


def nodes_ms() -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e6


steps, sizes = {}, {}
for mode in "off", "on":
    os.environ["SLUICE_PACKING"] = mode
    client = sluice.connect()
    layout = sluice.Declaration(
        [sluice.Array(name, "float32", field.shape) for name, field in fields.items()],
        consumers={"check": 1},
    )
    with client.writer(mode) as writer:
        for number in 0, 1:
            ran = time.process_time()
            writer.put(number, fields, layout)
            ran = time.process_time() - ran
    steps[mode] = client.reader(mode, "check", 0).next()
    stored = max(b.memory_bytes for b in client.status().buffers if b.stream == mode)
    print(
        f"{mode}: put {ran * 1e3:.0f} ms, {stored / 1e6:.1f} MB; ",
        end="",
    )
for read, where in reads.items():
    got = {name: np.ones_like(field[where]) for name, field in fields.items()}
    start = tuple(
        np.indices(fields["a0"].shape)[(slice(None), *np.index_exp[where])]
        .reshape(3, -1)[:, 0]
        .tolist()
    )
    pieces = [sluice.Piece(name, out, start) for name, out in got.items()]
    took = {mode: [] for mode in steps}
    for _ in range(9):
        for mode, step in steps.items():
            meter = (lambda: time.process_time() * 1e3) if read == "all" else nodes_ms
            before = meter()
            step.read_into(pieces)
            took[mode].append(meter() - before)
            assert all(
                got[name].tobytes() == field[where].tobytes() for name, field in fields.items()
            )
    raw, packed = map(statistics.median, took.values())
    print(f"{read} {raw:.1f} {packed:.1f} ({packed / raw:.2f}); ", end="")
print()
