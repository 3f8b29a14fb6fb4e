"""A job of the size that the model declared last reads a backlog while it is being imported.

The model declared 2 ranks of analysis for steps 0 to 15, and 3 for steps 16 to 19, and nobody has
read yet. The next cluster is smaller, so the job of 3 runs beside the import.
"""

from concurrent.futures import ThreadPoolExecutor

import sluice
from lab import MIB, SLUICE, Cluster, Lab, declaration, expect, filled
from sluice.errors import EndOfStreamError

STEPS, SIZE, RANKS = 20, 8 * MIB, 3


def analyse(cluster: Cluster, rank: int) -> list[object]:
    reader = cluster.connect().reader("s", "analysis", rank, ranks=RANKS)
    seen: list[object] = []
    while True:
        try:
            step = reader.next()
        except EndOfStreamError:
            return seen
        except sluice.SluiceError as error:
            return [*seen, error]
        seen.append(step.number)
        step.release()


def test_resized_job_cannot_read_during_import(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, "--memory", "256MiB")
    with first.connect().writer("s") as writer:
        for step in range(STEPS):
            ranks = 2 if trigger and step < 16 else RANKS
            writer.put(step, filled(SIZE, step), declaration(SIZE, consumers={"analysis": ranks}))
    first.sluice("export", "--to", "saved").must()
    there = first.connect().reader("s", "analysis", 0, ranks=RANKS).next()
    assert isinstance(there, sluice.Step)
    assert there.number == 0

    second = lab.up("--nodes", 3, name="second")
    importer = lab.spawn(SLUICE, "import", "--from", "saved", "--wait", 20)
    with ThreadPoolExecutor(RANKS) as pool:
        seen = list(pool.map(lambda rank: analyse(second, rank), range(RANKS)))
    expect(seen == RANKS * [list(range(STEPS))], f"the import gave {importer.wait()}: {seen[0]}")
    assert importer.wait() == 0
