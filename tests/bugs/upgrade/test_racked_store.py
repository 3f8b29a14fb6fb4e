"""What release 0.6.0 first stored opens whole, and goes on. See record_racked_store.py."""

from collections.abc import Iterable

import numpy as np
import pytest
from racked_store import (
    ARCHIVED_DAYS,
    ARCHIVES,
    DAYS,
    EXPORT,
    GRID,
    MONTHS,
    OCEAN,
    RACKS,
    RUN,
    UNFINISHED,
    WHOLE_STEPS,
    climate,
    part,
    put_climate,
    put_ocean,
    tracers,
)
from stored_clusters import unpack

import sluice
from lab import Cluster, Lab
from lab.archives import opened
from sluice import errors

STORE = "0.6.0-racks"
MONTH_STARTS = [0, 31, 59, 90]


def read_ocean(client: sluice.Client, steps: Iterable[int]) -> None:
    reader = client.reader("ocean", "g")
    for number in steps:
        step = reader.next()
        assert (step.number, step["time"][...]) == (number, number)
        for name, values in (GRID | tracers(number)).items():
            assert np.array_equal(step[name][:], values), (number, name)
        step.release()


def finish_ocean(cluster: Cluster) -> None:
    """The model restarts at its unfinished step. Only a new writer's first step has the grid."""
    client = cluster.connect()
    writers = [client.writer("ocean", rank, run=RUN) for rank in range(2)]
    for step in (UNFINISHED, UNFINISHED + 1):
        for rank, writer in enumerate(writers):
            put_ocean(writer, rank, step, grid=step == UNFINISHED)
    read_ocean(client, range(UNFINISHED + 2))


def finish_archives(cluster: Cluster) -> None:
    days = range(MONTH_STARTS[-1])
    put_climate(cluster.connect(), days[ARCHIVED_DAYS + 1 :]).close()
    for words in ARCHIVES:
        cluster.sluice(*words).must()
    values = np.array([climate(day) for day in days], float)
    values[values == -999] = np.nan
    by_month = np.split(values, MONTH_STARTS[1:-1])
    daily, monthly = opened(DAYS), opened(MONTHS)
    np.testing.assert_array_equal(daily["t"], values)
    np.testing.assert_allclose(monthly["t"], [each.mean(axis=0) for each in by_month], rtol=1e-7)
    np.testing.assert_array_equal(monthly["t_max"], [each.max(axis=0) for each in by_month])
    assert daily["area"].values.tolist() == monthly["area"].values.tolist() == [1, 2, 3]


def test_a_racked_store_opens_whole(lab: Lab) -> None:
    cluster = unpack(lab, STORE)
    cluster.up()
    cluster.await_status(lambda now: now["rack_protected"])
    finish_ocean(cluster)
    finish_archives(cluster)
    assert cluster.status()["buffers"] == []


def test_a_racked_store_survives_the_loss_of_a_rack(lab: Lab) -> None:
    cluster = unpack(lab, STORE)
    cluster.up()
    cluster.await_status(lambda now: now["rack_protected"])
    cluster.power_off(0, RACKS)
    finish_ocean(cluster)


def test_a_racked_store_keeps_its_fixed_values(lab: Lab) -> None:
    cluster = unpack(lab, STORE)
    cluster.up()
    finish_ocean(cluster)
    client = cluster.connect()

    def put_other_depths() -> None:
        for rank in range(2):
            pieces = part(rank, "depth", GRID["depth"][::-1]) + part(rank, "mask", GRID["mask"])
            writer = client.writer("ocean", rank, run=RUN)
            writer.put(UNFINISHED + 2, [sluice.Piece("time", 0.0), *pieces], OCEAN)

    with pytest.raises(errors.ConflictError, match="fixed"):
        put_other_depths()


def test_the_export_of_a_racked_store_is_imported(lab: Lab) -> None:
    unpack(lab, STORE)
    cluster = lab.up("--memory", "128MiB", name="next")
    imported = cluster.sluice("import", "--from", EXPORT)
    assert f"'ocean' step {UNFINISHED}: it was unfinished" in imported.err
    read_ocean(cluster.connect(), WHOLE_STEPS)
    finish_archives(cluster)
