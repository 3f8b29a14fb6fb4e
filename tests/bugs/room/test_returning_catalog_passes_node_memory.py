"""No node passes its --memory when a reader that is far behind reaches a finely cut step."""

import re
from pathlib import Path

from lab import MIB, Lab, expect
from lab.boxes import BOXES_A_PUT, fall_behind

MEMORY = 256 * MIB


def peak_of(pid: int) -> int:
    (kib,) = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(kib) << 10


def test_returning_catalog_passes_node_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, "--memory", MEMORY, "--flash", "512MiB")
    cluster.start_all()
    client = cluster.connect()
    fall_behind(client.writer("s"), boxes=1_000_000 if trigger else BOXES_A_PUT, steps=60)

    reader = client.reader("s", "g")
    for _ in range(2):
        with reader.next() as step:
            assert step["a"][0] == 1
            step.release()

    peaks = [peak_of(process.pid) // MIB for process in cluster.processes.values()]
    expect(max(peaks) * MIB <= MEMORY, f"nodes of {MEMORY // MIB} MiB took {peaks}")
