"""Clusters that release 0.3.0 salvaged keep their files. record_salvages.py says what each has."""

import json
import shutil
from collections.abc import Iterable
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest
from stored_clusters import HOME, ON_FLASH, put, start_with_folders, unpack_nodes, values

from lab import Lab, Nodes, error_of, eventually
from sluice import errors


def error_at(cluster: Nodes, number: int, stream: str = "ocean") -> Exception | None:
    def read() -> None:
        reader = cluster.connect().reader(stream, "g", timeout=2)
        try:
            step = reader.open(number)
        except errors.RewoundError:
            step = reader.open(number)
        assert np.array_equal(step["field"][:], values(number))

    return error_of(read)


def await_steps(cluster: Nodes, steps: Iterable[int], stream: str = "ocean") -> None:
    """Nobody is told meanwhile that they are lost."""

    def is_read(number: int) -> bool:
        error = error_at(cluster, number, stream)
        assert isinstance(error, errors.UnavailableError | None), error
        return error is None

    for number in steps:
        assert eventually(partial(is_read, number)), f"step {number} is gone"


def await_all_up(cluster: Nodes) -> None:
    wanted = {(process.pid, "up") for process in cluster.processes.values()}
    cluster.await_status(
        lambda now: now["quorum"] and {(n["pid"], n["state"]) for n in now["nodes"]} == wanted
    )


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


class Store(NamedTuple):
    name: str
    wrong: range  # The nodes that ran in wrong folders, which are the last.
    ended: tuple[int, ...] = ()  # Of the steps on flash.

    def unpack(self, lab: Lab) -> Nodes:
        return unpack_nodes(lab, f"0.3.0-{self.name}", self.wrong.stop)

    def upgrade_in_wrong_folders(self, lab: Lab) -> Nodes:
        cluster = self.unpack(lab)
        start_with_folders(cluster, range(self.wrong.start), wrong=self.wrong)
        cluster.await_protected(self.wrong.stop)
        return cluster

    def return_one_at_a_time(self, cluster: Nodes) -> None:
        for node in self.wrong:
            await_all_up(cluster)
            cluster.power_off(node)
            start_with_folders(cluster, [node])

    def check_steps(self, cluster: Nodes) -> None:
        await_steps(cluster, set(ON_FLASH) - set(self.ended))
        assert not {0, *self.ended} & set(cluster.steps("ocean"))

    def check_whole(self, cluster: Nodes) -> None:
        self.check_steps(cluster)
        # The power may have failed before these had reached flash.
        for number in cluster.steps("ocean"):
            if number >= ON_FLASH.stop:
                cluster.connect().abort("ocean", number)
        assert not cluster.await_protected(self.wrong.stop)["missing_nodes"]


WITHHELD = Store("withheld", range(1, 3), (ON_FLASH[0],))
RIVALS = Store("rivals", range(1, 3), (ON_FLASH[0],))
RELEASED = Store("released", range(1, 3), (ON_FLASH[1],))
STORES = [WITHHELD, RIVALS, RELEASED, Store("unknown", range(1, 5)), Store("brought", range(3, 5))]
each_store = pytest.mark.parametrize("store", STORES, ids=attrgetter("name"))
SPILL_FILES = "*-flash*/segment-*"


@each_store
def test_upgrade_leaves_withheld_steps_lost(lab: Lab, store: Store) -> None:
    cluster = store.upgrade_in_wrong_folders(lab)
    assert cluster.status()["missing_nodes"] == list(store.wrong)
    assert isinstance(error_at(cluster, ON_FLASH[-1]), errors.UnavailableError)
    store.return_one_at_a_time(cluster)
    store.check_whole(cluster)
    if store is WITHHELD:
        await_steps(cluster, [0], "meanwhile")

    nodes = range(store.wrong.stop)
    cluster.power_off(*nodes)
    start_with_folders(cluster, nodes)
    store.check_whole(cluster)
    cluster.connect().rewind("ocean", ON_FLASH.stop)
    put(cluster.connect(), "ocean", ON_FLASH.stop)
    await_steps(cluster, [ON_FLASH[-1], ON_FLASH.stop])


def test_the_steps_return_once_the_parity_covers_the_missing_folders(lab: Lab) -> None:
    cluster = RELEASED.upgrade_in_wrong_folders(lab)
    cluster.power_off(1)
    start_with_folders(cluster, [1])
    RELEASED.check_steps(cluster)


@pytest.mark.parametrize("store", STORES[1:], ids=attrgetter("name"))
def test_the_true_folders_may_all_be_there_at_the_upgrade(lab: Lab, store: Store) -> None:
    cluster = store.unpack(lab)
    for node in range(store.wrong.stop):
        shutil.rmtree(cluster.memory_folder(node), ignore_errors=True)
    start_with_folders(cluster, range(store.wrong.stop))
    store.check_whole(cluster)


@pytest.mark.parametrize("accepted", [False, True])
def test_a_step_in_the_wrong_folders_is_waited_for_too(lab: Lab, accepted: bool) -> None:
    cluster = WITHHELD.unpack(lab)
    before = files_of(SPILL_FILES) | files_of("ledger.*")
    start_with_folders(cluster, range(3))
    cluster.await_status(lambda now: "the steps that were put since" in now["awaiting"])
    assert isinstance(error_at(cluster, ON_FLASH[1]), errors.UnavailableError)
    assert before
    assert before == files_of(SPILL_FILES) | files_of("ledger.*")
    if accepted:
        cluster.sluice("recover", "--accept-loss").must()
    else:
        cluster.kill(*WITHHELD.wrong)
        start_with_folders(cluster, [], wrong=WITHHELD.wrong)
        WITHHELD.return_one_at_a_time(cluster)
    WITHHELD.check_whole(cluster)
    error = error_at(cluster, 0, "meanwhile")
    assert isinstance(error, errors.DataLostError) if accepted else error is None


def test_nothing_but_an_accepted_loss_gives_the_steps_up(lab: Lab) -> None:
    cluster = WITHHELD.upgrade_in_wrong_folders(lab)
    put(cluster.connect(), "meanwhile", 1)
    for number in (0, 1):
        cluster.connect().reader("meanwhile", "g").open(number).release()
    for command in (
        ["rewind", "ocean", "0"],
        ["forget"],
        ["recover"],
        ["export", "--to", f"{HOME}/out"],
    ):
        refused = cluster.sluice(*command, "--wait", "2s")
        assert refused.code != 0
        assert "true folders of nodes 1, 2" in refused.err, command
    WITHHELD.return_one_at_a_time(cluster)
    WITHHELD.check_whole(cluster)


@each_store
def test_no_file_goes_until_forget(lab: Lab, store: Store) -> None:
    """The loss is accepted and the stream rewound, and then the true folders return."""
    cluster = store.unpack(lab)
    spilled, copies = files_of(SPILL_FILES), files_of("ledger.copy")
    start_with_folders(cluster, range(store.wrong.start), wrong=store.wrong)
    cluster.await_protected(store.wrong.stop)
    cluster.sluice("recover", "--accept-loss").must()
    cluster.connect().rewind("ocean", 0)
    store.return_one_at_a_time(cluster)
    assert cluster.await_protected(store.wrong.stop)["keeps_lost_files"]
    assert not set(ON_FLASH) & set(cluster.steps("ocean"))
    assert all(error_at(cluster, number) for number in ON_FLASH[:2])
    assert spilled
    assert spilled.items() <= files_of(SPILL_FILES).items()
    assert set(copies.values()) <= set(files_of("ledger.copy*").values())
    cluster.sluice("forget").must()
    assert eventually(lambda: len(list(HOME.glob(f"**/{SPILL_FILES}"))) < len(spilled) / 2)


def test_consent_in_advance_gives_the_steps_up(lab: Lab) -> None:
    cluster = WITHHELD.unpack(lab)
    settings = json.loads(cluster.file.read_text()) | {"accept_loss_after": "1s"}
    cluster.file.write_text(json.dumps(settings))
    start_with_folders(cluster, [0], wrong=WITHHELD.wrong)
    cluster.await_status(lambda now: now["quorum"] and not now["missing_nodes"])
    await_steps(cluster, [0], "meanwhile")
    for number in ON_FLASH[1:]:
        assert isinstance(error_at(cluster, number), errors.DataLostError)
