"""A job of the size that the model declared last cannot read a backlog while it is being imported.

The model declared 2 ranks of analysis for steps 0 to 15, and 3 for steps 16 to 19, and nobody has
read yet. In that cluster a job of 3 takes over all 20 steps. The next cluster is smaller, so the
job of 3 runs beside the import.

Right: each rank gets all 20 steps, and the import exits with 0. Got: each rank gets `conflict`,
"group 'analysis' has 2 ranks for stream 's' step 0, so a job of 3 cannot read or release it ... the
size that was declared last, which is now ranks=2". It lasts until step 16 has been imported. If
there is no room for that, it lasts however often they call again, and the import exits with 75.

Cause: PresentRanks in src/core/steps/group_ranks.cpp takes the group's size from the newest step
that is in the cluster, which during an import is an old one. The imported record has the true size,
in `latest_ranks`, but DealToJob does not ask it.

Rule: while steps come by import, what is said of the stream's newest step comes from its record.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import sluice
from lab import MIB, SLUICE, Cluster, Lab, declaration, expect, filled, open_bug
from sluice.errors import ConflictError, EndOfStreamError, RetryableError

STEPS, SIZE, RANKS = 20, 8 * MIB, 3


def analyse(cluster: Cluster, rank: int, importer: "subprocess.Popen[bytes]") -> list[object]:
    """After any error it opens a new reader, for as long as the import runs."""
    client = cluster.connect()
    seen: list[object] = []
    while True:
        is_last_try = importer.poll() is not None
        try:
            step = client.reader("s", "analysis", rank, ranks=RANKS, timeout=10).next()
        except EndOfStreamError:
            return seen
        except (ConflictError, RetryableError) as error:
            if is_last_try:
                return [*seen, error]
            time.sleep(0.1)
            continue
        seen.append(step.number)
        step.release()


@open_bug("resized_job_cannot_read_during_import")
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
        seen = list(pool.map(lambda rank: analyse(second, rank, importer), range(RANKS)))
    expect(seen == RANKS * [list(range(STEPS))], f"the import gave {importer.wait()}: {seen[0]}")
    assert importer.wait() == 0
