"""Makes a store with what release 0.6.0 brought. Run it only with a release's own programs:

SLUICE_BUILD=RELEASE/build tests/bugs/run.sh tests/bugs/upgrade/record_racked_store.py

The cluster survives the loss of a rack, and was killed.

| Stream  | What it has                                                                       |
|---------|-----------------------------------------------------------------------------------|
| ocean   | Batches and fixed arrays. Some steps are on flash, and one rank has not sealed one |
| climate | Two archives, which have stopped in the middle of a month, and a step more        |

Beside the cluster are those archives, and an export of both streams.
"""

import os
import signal
import subprocess

from racked_store import (
    ARCHIVED_DAYS,
    ARCHIVES,
    EXPORT,
    QUOTA,
    RACKS,
    RUN,
    UNFINISHED,
    WHOLE_STEPS,
    put_climate,
    put_ocean,
)
from record_stores import RELEASE, SIZES
from stored_clusters import move_in, pack

from lab import SLUICE, Lab, LocalCluster, wait_until


def fill_ocean(cluster: LocalCluster) -> None:
    os.environ["SLUICE_PACKING"] = "off"  # Or no step would need flash.
    cluster.sluice("quota", "ocean", "--memory", QUOTA).must()
    client = cluster.connect()
    writers = [client.writer("ocean", rank, run=RUN) for rank in range(2)]
    for step in [*WHOLE_STEPS, UNFINISHED]:
        for rank, writer in enumerate(writers):
            put_ocean(writer, rank, step, grid=step == 0, seal=step != UNFINISHED)
    for writer in writers:
        writer.detach()
    steps = cluster.await_status(lambda now: now["buffers"][3]["durable"])["buffers"]
    assert any(step["memory_bytes"] == 0 for step in steps)


def archive_part_of_a_month(cluster: LocalCluster) -> None:
    for group in ("archive", "monthly"):
        cluster.sluice("subscribe", "climate", group).must()
    archives = [
        subprocess.Popen([SLUICE, *map(str, words), "--cluster", cluster.file])
        for words in ARCHIVES
    ]
    put_climate(cluster.connect(), range(ARCHIVED_DAYS)).detach()
    wait_until(lambda: not cluster.steps("climate"), "the archives to release")
    for archive in archives:
        archive.kill()
        archive.wait()
    put_climate(cluster.connect(), [ARCHIVED_DAYS]).detach()


def test_record_a_racked_cluster(lab: Lab) -> None:
    cluster = move_in(lab)
    racks = ",".join(f"r{rack}" for rack in range(RACKS))
    cluster.up("--nodes=6", "--hosts=a,b,c,d,e,f", f"--racks={racks}", "--survive=rack", *SIZES)
    fill_ocean(cluster)
    archive_part_of_a_month(cluster)
    assert cluster.sluice("export", "--to", EXPORT).code == 3  # A step is unfinished.
    print(*cluster.await_protected()["buffers"], sep="\n")
    cluster.kill(how=signal.SIGKILL)
    pack(f"{RELEASE}-racks")
