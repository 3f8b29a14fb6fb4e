"""A part keeps another's rows, though its host remembers that their chunk was missing."""

import os
import signal

import numpy as np

import sluice
from lab import MIB, PATIENCE, Lab, expect, wait_until
from lab.archives import await_release, opened, start_archive

CELLS = MIB  # A chunk then has 8 rows.


def test_part_overwrites_chunk_that_it_cannot_see(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3, "--memory", "128MiB").connect()
    for name in "host0", "host1":
        (lab.folder / name).mkdir()
    caching = f"attr_timeout=0,entry_timeout=0,negative_timeout={60 if trigger else 0}"
    lab.spawn("bindfs", "-f", "-o", caching, "host0", "host1")
    wait_until(lambda: os.path.ismount("host1"), "the mount")
    parts = [start_archive(lab, "--part", "0/2", to="host0/out")]
    wait_until(lambda: (lab.folder / "host0/out/.zmetadata").exists(), "part 0")
    parts.append(start_archive(lab, "--part", "1/2", to="host1/out"))

    arrays = [sluice.Array("ice", "float32", CELLS), sluice.Array("time", "float32")]
    layout = sluice.Declaration(arrays, consumers={"archive": 1})
    with client.writer("s") as writer:
        for backlog in range(6), range(6, 9), range(9, 15), range(15, 18):
            parts[0].send_signal(signal.SIGSTOP)
            for step in backlog:
                ice = {} if step == 8 else {"ice": np.full(CELLS, step, "float32")}
                writer.put(step, {"time": np.float32(step)} | ice, layout)
            parts[0].send_signal(signal.SIGCONT)
            await_release(client)
    codes = [part.wait(PATIENCE) for part in parts]

    kept = opened("host0/out").ice.values[:, 0].tolist()
    lost = [step for step in range(18) if step != 8 and kept[step] != step]
    expect(not lost, f"steps {lost} are released, but missing in the store; exit codes {codes}")
