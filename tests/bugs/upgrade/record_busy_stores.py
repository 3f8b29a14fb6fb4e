"""Makes stores with what release 0.4.0 brought. Run it only with a release's own programs:

SLUICE_BUILD=RELEASE/build tests/bugs/run.sh tests/bugs/upgrade/record_busy_stores.py

| Stream   | What it has                                                                 |
|----------|-----------------------------------------------------------------------------|
| packed   | Packed steps, some of which a quota has sent to flash                       |
| backlog  | Steps whose catalogs have left the ledger                                   |
| shared   | A subscriber, a thin one, a monitor, and workers that have dropped a step   |
| unwanted | Steps that wait for a first subscriber                                      |
| rewound  | A rewind that its consumer has yet to hear of                               |
| weather  | Two archives, which have stopped in the middle of a period, and a step more |

Beside the cluster are those archives, and an export of every stream.
"""

import os
import signal
import subprocess

import pytest
from busy_store import (
    ARCHIVED_HOURS,
    ARCHIVES,
    BACKLOG,
    EXPORT,
    PACKED_SHAPE,
    PACKED_STEPS,
    QUOTA,
    field,
    history,
    put_weather,
)
from record_stores import ENDINGS, RELEASE, SIZES
from stored_clusters import move_in, pack

import sluice
from lab import SLUICE, Lab, LocalCluster, declaration, filled, wait_until


def put_packed(cluster: LocalCluster) -> None:
    os.environ["SLUICE_PACKING"] = "on"
    cluster.sluice("quota", "packed", "--memory", QUOTA).must()
    array = sluice.Array("sst", "float32", PACKED_SHAPE, fill=-999)
    with cluster.connect().writer("packed") as writer:
        for step in PACKED_STEPS:
            writer.put(step, {"sst": field(step)}, sluice.Declaration([array], consumers={"g": 1}))
    steps = cluster.await_status(lambda now: now["buffers"][3]["durable"])["buffers"]
    assert any(step["memory_bytes"] == 0 for step in steps)
    assert any(step["flash_bytes"] == 0 for step in steps)
    assert all(max(s["memory_bytes"], s["flash_bytes"]) < field(0).nbytes for s in steps)


def put_backlog(cluster: LocalCluster) -> None:
    with cluster.connect().writer("backlog") as writer:
        for step in BACKLOG:
            writer.put(step, filled(99, step), declaration(99, attrs={"history": history(step)}))
    wait_until(
        lambda: len({file.name for file in cluster.folder.glob("**/catalog-*")}) > len(BACKLOG) / 2,
        "catalogs to leave",
    )


def put_for_subscribers(cluster: LocalCluster) -> None:
    client = cluster.connect()
    for terms in (["all"], ["pool"], ["thin", "--every=2"], ["monitor", "--max-lag=2"]):
        cluster.sluice("subscribe", "shared", *terms).must()
    worker = client.worker("shared", "pool")
    put_weather(client, "shared", range(5)).detach()
    client.reader("shared", "all").next().release()
    worker.next().release()
    worker.next().unpin()

    put_weather(client, "unwanted", range(3)).close()

    cluster.sluice("subscribe", "rewound", "g").must()
    put_weather(client, "rewound", range(3)).detach()
    client.reader("rewound", "g").open(2).release()
    client.rewind("rewound", 1)


def archive_part_of_a_day(cluster: LocalCluster, how: signal.Signals) -> None:
    for group in ("archive", "daily"):
        cluster.sluice("subscribe", "weather", group).must()
    archives = [
        subprocess.Popen([SLUICE, *map(str, words), "--cluster", cluster.file])
        for words in ARCHIVES
    ]
    put_weather(cluster.connect(), "weather", range(ARCHIVED_HOURS)).detach()
    wait_until(lambda: not cluster.steps("weather"), "the archives to release")
    for archive in archives:
        archive.send_signal(how)
        archive.wait()
    put_weather(cluster.connect(), "weather", [ARCHIVED_HOURS]).detach()


@pytest.mark.parametrize("ending", ENDINGS)
def test_record_a_busy_cluster(lab: Lab, ending: str) -> None:
    cluster = move_in(lab)
    cluster.up("--nodes=4", "--hosts=a,b,c,d", "--data-fragments=2", *SIZES)
    put_packed(cluster)
    put_backlog(cluster)
    put_for_subscribers(cluster)
    archive_part_of_a_day(cluster, ENDINGS[ending])
    cluster.sluice("export", "--to", EXPORT).must()
    print(*cluster.await_protected()["buffers"], sep="\n")
    cluster.kill(how=ENDINGS[ending])
    pack(f"{RELEASE}-busy-{ending}")
