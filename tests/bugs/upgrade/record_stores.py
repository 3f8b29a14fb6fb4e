"""Makes the archives in stores/. Run it only with the programs of the releases, oldest first:

SLUICE_BUILD=RELEASE/build tests/bugs/run.sh tests/bugs/upgrade/record_stores.py
"""

import contextlib
import itertools
import os
import signal

import numpy as np
import pytest
from stored_clusters import CELLS, SHORT_STREAMS, STORES, move_in, pack, put, put_wide, unpack

import sluice
from lab import SLUICE, Lab, LocalCluster, declaration, filled, run
from sluice import errors

RELEASE = run(SLUICE, "--version").text.split()[-1]
SIZES = ["--memory=64MiB", "--flash=256MiB"]
ENDINGS = {"stopped": signal.SIGTERM, "killed": signal.SIGKILL}


def put_lists(client: sluice.Client) -> None:
    array = sluice.Array("cells", "int64", (12,))
    declared = sluice.Declaration([array], participants=2, consumers={"g": 1})
    for rank, cells in enumerate(CELLS):
        with client.writer("mesh", rank) as writer:
            data = {"cells": 10 * np.array(cells)}
            writer.put(0, data, declared, start=(sluice.IndexList(cells),))


def fill(cluster: LocalCluster) -> None:
    os.environ["SLUICE_PACKING"] = "off"  # Or no step would need flash.
    client = cluster.connect()
    for name in SHORT_STREAMS:
        with client.writer(name) as writer:
            writer.put(0, filled(1), declaration(1))
        client.reader(name, "g").open(0).release()
    for step in range(6):
        put(client, "ocean", step)
    client.reader("ocean", "g").open(0).release()

    cluster.kill(4)
    cluster.await_status(lambda now: now["nodes"][4]["state"] == "dead")
    cluster.sluice("remove", 4).must()
    cluster.await_protected()
    cluster.sluice("drain", 5, "--wait", 20).must()

    for step in range(2):
        put(client, "rewound", step)
    client.reader("rewound", "g").open(1).release()
    client.rewind("rewound", 1)
    if RELEASE != "0.1.0":
        put_lists(client)
    put(client, "stalled", 0, ranks=(0,))
    cluster.await_status(lambda now: any(step["state"] == "incomplete" for step in now["buffers"]))
    for step in range(6, 12):
        put(client, "ocean", step)
    put(client, "ocean", 12, ranks=(0,))
    cluster.await_protected()
    print(*cluster.status()["buffers"], sep="\n")


@pytest.mark.parametrize("ending", ENDINGS)
def test_record_a_used_cluster(lab: Lab, ending: str) -> None:
    cluster = move_in(lab)
    cluster.up("--nodes=6", "--hosts=a,b,c,d,e,f", "--data-fragments=2", *SIZES)
    fill(cluster)
    if RELEASE != "0.1.0" and ending == "stopped":
        assert cluster.sluice("export", "--to", "saved", "ocean", "mesh", "rewound").code != 1
        run("tar", "-cJf", STORES / f"{RELEASE}-export.tar.xz", "--numeric-owner", "saved").must()
    cluster.kill(how=ENDINGS[ending])
    pack(f"{RELEASE}-{ending}")


@pytest.mark.skipif(RELEASE > "0.5.0", reason="later ledgers cannot be kept from borrowing")
def test_record_a_full_ledger(lab: Lab) -> None:
    cluster = move_in(lab)
    cluster.up("--ledger-memory=6MiB", *SIZES)
    writer = cluster.connect().writer("wide")
    with contextlib.suppress(errors.BackpressureError):
        for step in itertools.count():
            put_wide(writer, step, timeout=3)
    print(cluster.steps("wide"))
    cluster.kill()
    pack(f"{RELEASE}-full")


@pytest.mark.skipif(RELEASE == "0.1.0", reason="there is no earlier release")
def test_record_a_cluster_that_was_just_upgraded(lab: Lab) -> None:
    cluster = unpack(lab, "0.1.0-stopped")
    cluster.up()
    put_lists(cluster.connect())
    cluster.await_protected()
    cluster.kill()
    pack(f"{RELEASE}-upgraded")
