"""A part keeps another's rows, though its host remembers that their chunk was missing."""

import os
import signal
import subprocess
from pathlib import Path

import numpy as np

import sluice
from lab import MIB, PATIENCE, SLUICE, Lab, expect, run, wait_until
from lab.archives import opened

# A chunk of `sst` has 4 rows, and one of `ice` has 8.
ELEMENTS = {"sst": 2 * MIB, "ice": MIB}
WITH_ICE = [0, 12, 14]


def test_archive_part_on_nfs_overwrites_a_chunk(lab: Lab, trigger: bool) -> None:
    mock, out = lab.folder / "nfs.so", lab.folder / "out"
    source = Path(__file__).with_name("nfs_misses.cpp")
    run("c++", "-std=c++20", "-shared", "-fPIC", "-o", mock, source).must()
    on_nfs = {"LD_PRELOAD": str(mock), "NFS_FOLDER": str(out)} if trigger else {}
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    writer = cluster.connect().writer("s")

    def start(part: int) -> "subprocess.Popen[bytes]":
        words = ["archive", "s", "--to", out, "--part", f"{part}/2", "--threads", 2]
        return lab.spawn(SLUICE, *words, env=os.environ | on_nfs)

    def put(step: int) -> None:
        names = ["sst", "ice"] if step in WITH_ICE else ["sst"]
        arrays = [sluice.Array(name, "float32", ELEMENTS[name]) for name in names]
        fields = {name: np.full(ELEMENTS[name], step, np.float32) for name in names}
        writer.put(step, fields, sluice.Declaration(arrays, consumers={"archive": 1}))

    parts = [start(0)]
    wait_until((out / ".zmetadata").exists, "part 0")
    parts.append(start(1))
    for steps in [*([step] for step in range(11)), [11, 12], [13], [14]]:
        parts[0].send_signal(signal.SIGSTOP)
        for step in steps:
            put(step)
        parts[0].send_signal(signal.SIGCONT)
        wait_until(lambda: not cluster.steps(), "the archive to release the steps")
    writer.close()
    assert [part.wait(PATIENCE) for part in parts] == [0, 0]

    ice = opened(out)["ice"].sel(step=WITH_ICE).values[:, 0].tolist()
    expect(ice == WITH_ICE, f"the ice of steps {WITH_ICE} reads as {ice}")
