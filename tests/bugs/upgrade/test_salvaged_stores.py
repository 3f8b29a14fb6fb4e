"""Clusters that release 0.3.0 salvaged keep their files. record_salvages.py says what each has."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from stored_clusters import HOME, ON_FLASH, put, start_with_folders, unpack_nodes, values

import sluice
from lab import Lab, Nodes, error_of, eventually, expect, open_bug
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


def files_of(pattern: str) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in HOME.glob(f"**/{pattern}")}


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


STORES = [("withheld", 3), ("rivals", 3), ("unknown", 5), ("brought", 5)]
SPILL_FILES = "*-flash*/segment-*"


@pytest.mark.parametrize(("store", "nodes"), STORES)
def test_the_true_folders_find_a_cluster_that_waits(lab: Lab, store: str, nodes: int) -> None:
    """It changes nothing, so the operator can still choose the history to go on from."""
    cluster = unpack_nodes(lab, f"0.3.0-{store}", nodes)
    for node in range(nodes):
        shutil.rmtree(cluster.memory_folder(node), ignore_errors=True)
    before = files_of(SPILL_FILES) | files_of("ledger.*")
    start_with_folders(cluster, range(nodes))
    cluster.await_status(lambda now: "Mount them" in now["awaiting"])
    assert not is_served(cluster.connect(), ON_FLASH[0])
    assert before
    assert before == files_of(SPILL_FILES) | files_of("ledger.*")
    if store == "brought":
        return  # Three folders of five have given up the earlier history.
    cluster.power_off(*range(nodes))
    shutil.rmtree(cluster.state_folder(0) / "ledger")
    start_with_folders(cluster, range(nodes))
    await_steps(cluster, ON_FLASH)


@pytest.mark.parametrize(("store", "nodes"), STORES)
def test_no_file_goes_until_forget(lab: Lab, store: str, nodes: int) -> None:
    """The cluster goes on in its wrong folders and is rewound, and then the true ones return."""
    cluster = unpack_nodes(lab, f"0.3.0-{store}", nodes)
    wrong = range(3 if store == "brought" else 1, nodes)
    spilled, copies = files_of(SPILL_FILES), files_of("ledger.copy")
    start_with_folders(cluster, range(wrong.start), wrong=wrong)
    cluster.connect().rewind("ocean", 0)
    for node in wrong:
        cluster.await_protected(nodes)
        cluster.power_off(node)
        start_with_folders(cluster, [node])
    assert cluster.await_protected(nodes)["keeps_lost_files"]
    assert not any(is_served(cluster.connect(), number) for number in ON_FLASH[:2])
    assert spilled
    assert spilled.items() <= files_of(SPILL_FILES).items()
    assert set(copies.values()) <= set(files_of("ledger.copy*").values())
    cluster.sluice("forget").must()
    assert eventually(lambda: len(list(HOME.glob(f"**/{SPILL_FILES}"))) < len(spilled) / 2)


def test_withheld_steps_are_not_served_without_their_disks(lab: Lab) -> None:
    cluster = unpack_nodes(lab, "0.3.0-withheld", 3)
    start_with_folders(cluster, [0], wrong=[1, 2])
    client = cluster.connect()
    step = client.reader("meanwhile", "g").open(0)
    assert np.array_equal(step["field"][:], values(0))
    for number in ON_FLASH[1:]:
        with pytest.raises(errors.DataLostError):
            client.reader("ocean", "g").open(number)["field"][:]


def upgrade_and_then_return(lab: Lab, store: str, nodes: int) -> Nodes:
    """The cluster goes on in its wrong folders, and then each true one joins it."""
    cluster = unpack_nodes(lab, f"0.3.0-{store}", nodes)
    start_with_folders(cluster, [0], wrong=range(1, nodes))
    for node in range(1, nodes):
        cluster.await_protected(nodes)
        cluster.power_off(node)
        start_with_folders(cluster, [node])
    cluster.await_protected(nodes)
    return cluster


@open_bug("upgrade_leaves_withheld_steps_lost")
def test_upgrade_leaves_withheld_steps_lost(lab: Lab) -> None:
    """Release 0.3.0 would have handed them back by itself."""
    client = upgrade_and_then_return(lab, "withheld", 3).connect()
    expect(eventually(lambda: is_served(client, ON_FLASH[-1]), seconds=5), "the step stays lost")


@pytest.mark.parametrize(("store", "nodes"), STORES[:3])
def test_the_copies_that_were_set_aside_give_the_steps_back(
    lab: Lab, store: str, nodes: int
) -> None:
    """By the steps of docs/upgrading.md."""
    cluster = upgrade_and_then_return(lab, store, nodes)
    cluster.power_off(*range(nodes))
    for note in cluster.folder.glob("cluster.founded*"):
        note.unlink()
    shutil.rmtree(cluster.state_folder(0) / "ledger")
    for node in range(1, nodes):
        (note,) = cluster.state_folder(node).glob("ledger/ledger.copy-through-*.note")
        shutil.copy(note.with_suffix(""), note.with_name("ledger.copy"))
        shutil.copy(note, note.with_name("ledger.note"))
    start_with_folders(cluster, range(nodes))
    await_steps(cluster, ON_FLASH)
