"""What release 0.4.0 first stored opens whole. record_busy_stores.py says what each store has."""

from itertools import islice
from pathlib import Path

import numpy as np
import pytest
from busy_store import (
    ARCHIVED_HOURS,
    ARCHIVES,
    BACKLOG,
    DAYS,
    EXPORT,
    HOURS,
    HOURS_A_DAY,
    PACKED_STEPS,
    QUOTA,
    field,
    history,
    put_weather,
    weather,
)
from stored_clusters import unpack

import sluice
from lab import Cluster, Lab, filled, run
from lab.archives import opened
from sluice import errors

RELEASES = ["0.4.0", "0.5.0", "0.6.0"]
BUSY = [f"{release}-busy-{end}" for release in RELEASES for end in ("stopped", "killed")]


def read_packed_and_backlog(client: sluice.Client) -> None:
    for number, step in zip(PACKED_STEPS, client.reader("packed", "g"), strict=True):
        assert np.array_equal(step["sst"][:], field(number))
        step.release()
    for number, step in zip(BACKLOG, client.reader("backlog", "g"), strict=True):
        assert step.attrs["history"] == history(number)
        assert np.array_equal(step["a"][:], filled(99, number)["a"])
        step.release()


def hours_of(reader: sluice.Reader, most: int | None = None) -> list[int]:
    hours = []
    for step in islice(reader, most):
        assert np.array_equal(step["t"][:], weather(step.number)["t"])
        hours.append(step.number)
        step.release()
    return hours


def read_as_subscribers(cluster: Cluster) -> None:
    client = cluster.connect()
    put_weather(client, "shared", range(5, 7)).close()
    assert hours_of(client.reader("shared", "all")) == [1, 2, 3, 4, 5, 6]
    assert hours_of(client.reader("shared", "thin")) == [0, 2, 4, 6]
    assert hours_of(client.reader("shared", "monitor")) == [5, 6]
    deliveries = {}
    for step in client.worker("shared", "pool"):
        deliveries[step.number] = step.delivery
        step.release()
    assert deliveries == {1: 2, 2: 1, 3: 1, 4: 1, 5: 1, 6: 1}

    cluster.sluice("subscribe", "unwanted", "late").must()
    assert hours_of(client.reader("unwanted", "late")) == [0, 1, 2]

    rewound = client.reader("rewound", "g")
    with pytest.raises(errors.RewoundError):
        rewound.next()
    assert hours_of(rewound, 1) == [0]


def finish_archives(cluster: Cluster) -> None:
    hours = range(3 * HOURS_A_DAY)
    put_weather(cluster.connect(), "weather", hours[ARCHIVED_HOURS + 1 :]).close()
    for words in ARCHIVES:
        cluster.sluice(*words).must()
    hourly, daily = opened(HOURS), opened(DAYS)
    assert daily["step"].values.tolist() == list(hours[::HOURS_A_DAY])
    assert daily["step_count"].values.tolist() == [HOURS_A_DAY] * 3
    assert hourly["rain"].dtype == np.int32
    for name in ("t", "rain"):
        values = np.array([weather(hour)[name] for hour in hours], float)
        values[values == -999] = np.nan
        by_day = values.reshape(-1, HOURS_A_DAY, 3)
        np.testing.assert_array_equal(hourly[name], values)
        np.testing.assert_array_equal(daily[name], by_day.mean(axis=1))
        np.testing.assert_array_equal(daily[f"{name}_max"], by_day.max(axis=1))


def finish_and_read_all(cluster: Cluster) -> None:
    read_packed_and_backlog(cluster.connect())
    read_as_subscribers(cluster)
    finish_archives(cluster)
    assert cluster.status()["buffers"] == []


@pytest.mark.parametrize("store", BUSY)
def test_a_busy_store_opens_whole(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    cluster.up()
    quotas = cluster.await_protected(4)["quotas"]
    assert [(quota["streams"], quota["memory_bytes"]) for quota in quotas] == [("packed", QUOTA)]
    finish_and_read_all(cluster)


@pytest.mark.parametrize("store", BUSY)
def test_a_busy_store_is_repaired(lab: Lab, store: str) -> None:
    """Each node in turn loses its memory and its pages, so all that is read was made again."""
    cluster = unpack(lab, store)
    cluster.up()
    for node in range(4):
        cluster.await_protected(4)
        cluster.power_off(node)
        for pages in (cluster.folder / f"node-{node}").glob("**/catalog-*"):
            pages.unlink()
        cluster.up()
    finish_and_read_all(cluster)


@pytest.mark.parametrize("store", BUSY)
def test_a_busy_store_keeps_its_flash_through_a_reboot(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    run("rm", "-r", *Path("/dev/shm").iterdir()).must()
    cluster.up()
    assert np.array_equal(cluster.connect().reader("packed", "g").open(3)["sst"][:], field(3))


@pytest.mark.parametrize("release", RELEASES)
def test_the_export_of_a_busy_store_is_imported(lab: Lab, release: str) -> None:
    unpack(lab, f"{release}-busy-stopped")
    cluster = lab.up("--memory", "128MiB", name="next")
    cluster.sluice("import", "--from", EXPORT).must()
    finish_and_read_all(cluster)
