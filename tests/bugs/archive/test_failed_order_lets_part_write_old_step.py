"""No part writes a discarded step after the posting of its order has failed."""

import subprocess

import numpy as np

import sluice
from lab import MIB, PATIENCE, SLUICE, Lab, expect, wait_until
from lab.archives import archive, opened

LAYOUT = sluice.Declaration([sluice.Array("a", "float32", MIB)], consumers={"archive": 1})


def test_failed_order_lets_part_write_old_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    client, out = cluster.connect(), lab.folder / "out"

    def put(steps: range, plus: int = 0) -> None:
        with client.writer("s") as writer:
            for step in steps:
                writer.put(step, {"a": np.full(MIB, step + plus, "float32")}, LAYOUT)

    def start(part: int, file: str, call: str, fault: str) -> "subprocess.Popen[bytes]":
        faulty = ["-P", out / file, "-e", f"trace={call}", "-e", f"inject={call}:{fault}"]
        command = [SLUICE, "archive", "s", "--to", out, "--threads", 1, "--part", f"{part}/2"]
        return lab.spawn("strace", "-f", "-o", f"trace{part}", *faulty, *command)

    put(range(7))
    archive(cluster).must()
    put(range(7, 10))  # A chunk has 8 rows, so step 7 is part 1's share of this round.
    failure = ":error=EIO" if trigger else ""
    parts = [
        start(0, ".sluice/parts/order", "fdatasync", f"delay_enter=4s:when=2{failure}"),
        start(1, "a/0.0", "openat", "delay_enter=8s:when=1"),
    ]
    trace = lab.folder / "trace1"
    wait_until(lambda: trace.exists() and "openat" in trace.read_text(), "part 1 to read step 7")
    client.rewind("s", 7)
    put(range(7, 8), plus=100)
    codes = [part.wait(PATIENCE) for part in parts]
    if codes != [0, 0]:
        archive(cluster).must()

    values = opened().a.values[:, 0].tolist()
    expect(values == [*range(7), 107], f"the parts exit with {codes}, and the store has {values}")
