"""Clusters that release 0.3.0 salvaged keep their steps. record_salvages.py says what each has."""

import shutil

import numpy as np
import pytest
from stored_clusters import ON_FLASH, put, start_with_folders, unpack_nodes, values

import sluice
from lab import Lab, Nodes, error_of, eventually
from sluice import errors


def await_steps(cluster: Nodes, steps: range) -> None:
    client = cluster.connect()
    for number in steps:

        def read(number: int = number) -> None:
            step = client.reader("ocean", "g", timeout=5).open(number)
            assert np.array_equal(step["field"][:], values(number))

        assert eventually(lambda: error_of(read) is None), f"step {number} is gone"


def is_served(client: sluice.Client, number: int) -> bool:
    return error_of(lambda: client.reader("ocean", "g", timeout=5).open(number)) is None


def test_a_rebooted_store_keeps_its_steps_and_its_doubt(lab: Lab) -> None:
    cluster = unpack_nodes(lab, "0.3.0-rebooted", 3)
    start_with_folders(cluster, range(3))
    await_steps(cluster, ON_FLASH)
    client = cluster.connect()
    with pytest.raises(errors.DataLostError):
        put(client, "ocean", 12)
    client.rewind("ocean", ON_FLASH.stop)
    put(client, "ocean", ON_FLASH.stop)
    await_steps(cluster, range(ON_FLASH.start, ON_FLASH.stop + 1))


@pytest.mark.parametrize(
    ("store", "nodes", "aborted"),
    [("withheld", 3, 1), ("rivals", 3, 1), ("unknown", 5, 0), ("brought", 5, 0)],
)
def test_withheld_steps_come_back_with_their_disks(
    lab: Lab, store: str, nodes: int, aborted: int
) -> None:
    cluster = unpack_nodes(lab, f"0.3.0-{store}", nodes)
    for node in range(nodes):
        shutil.rmtree(cluster.memory_folder(node), ignore_errors=True)
    start_with_folders(cluster, range(nodes))
    await_steps(cluster, ON_FLASH[aborted:])
    assert not any(is_served(cluster.connect(), number) for number in ON_FLASH[:aborted])


def test_withheld_steps_are_not_served_without_their_disks(lab: Lab) -> None:
    cluster = unpack_nodes(lab, "0.3.0-withheld", 3)
    start_with_folders(cluster, [0], wrong=[1, 2])
    client = cluster.connect()
    step = client.reader("meanwhile", "g").open(0)
    assert np.array_equal(step["field"][:], values(0))
    for number in ON_FLASH[1:]:
        with pytest.raises(errors.DataLostError):
            client.reader("ocean", "g").open(number)["field"][:]
