"""What earlier releases left opens whole. record_stores.py says what each store has."""

import json
import re
import signal
from pathlib import Path

import numpy as np
import pytest
from stored_clusters import SHORT_STREAMS, STORES, put, put_wide, unpack, values

import sluice
from lab import Lab, LocalCluster, declaration, error_of, expect, filled, run
from sluice import errors

SINCE_0_2 = ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]
MADE_SINCE_0_2 = [f"{release}-{end}" for release in SINCE_0_2 for end in ("stopped", "killed")]
UPGRADED = [f"{release}-upgraded" for release in SINCE_0_2]
USED = ["0.1.0-stopped", "0.1.0-killed", *MADE_SINCE_0_2, *UPGRADED]
EVICTED = range(3, 8)  # Of "ocean", in all of those.
# How many each took.
WIDE_STEPS = {"0.1.0-full": 9, "0.2.0-full": 9, "0.3.0-full": 9, "0.4.0-full": 8, "0.5.0-full": 8}


def read(reader: sluice.Reader, steps: range) -> None:
    for number in steps:
        step = reader.next()
        assert step.number == number
        assert np.array_equal(step["field"][:], values(number))
        step.release()


def read_lists(client: sluice.Client) -> None:
    with client.reader("mesh", "g").next() as step:
        assert step["cells"][:].tolist() == list(range(0, 120, 10))
        assert step["cells"][sluice.IndexList([9, 4])].tolist() == [90, 40]
        step.release()


def finish_and_read_all(cluster: LocalCluster, store: str) -> None:
    client = cluster.connect()
    ocean = client.reader("ocean", "g")
    read(ocean, range(1, 12))
    put(client, "ocean", 12)  # The first half is a repeat.
    read(ocean, range(12, 13))

    with pytest.raises(errors.InvalidArgumentError) as refusal:
        put(client, "stalled", 0, ranks=(1,))
    name = r"lone-\w+" if store in ("0.6.0-stopped", "0.6.0-killed") else r"before-0\.6\.0"
    (advised,) = re.findall(f"--name '({name})'", str(refusal.value))
    put(client, "stalled", 0, ranks=(1,), run=advised)
    read(client.reader("stalled", "g"), range(1))

    rewound = client.reader("rewound", "g")
    if store in MADE_SINCE_0_2:  # Release 0.1.0 owed a new reader no news.
        with pytest.raises(errors.RewoundError):
            rewound.next()
    put(client, "rewound", 1)
    read(rewound, range(2))

    if not store.startswith("0.1.0"):
        read_lists(client)
    # Release 0.1.0 forgot finished streams, and 0.2.0 made them dormant.
    if store in MADE_SINCE_0_2:
        for name in SHORT_STREAMS[::100]:
            with pytest.raises((errors.AlreadyFreedError, errors.ConflictError)):
                client.writer(name).put(0, filled(1, 2), declaration(1))
    assert cluster.status()["buffers"] == []


def start(cluster: LocalCluster) -> None:
    cluster.up()
    status = cluster.await_protected(4)
    assert [node["id"] for node in status["nodes"] if node["up"]] == [0, 1, 2, 3]


@pytest.mark.parametrize("store", USED)
def test_an_earlier_store_opens_whole(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    start(cluster)
    finish_and_read_all(cluster, store)


@pytest.mark.parametrize("store", USED)
def test_an_earlier_store_survives_a_restart_and_a_loss(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    start(cluster)
    cluster.kill()
    start(cluster)
    cluster.power_off(1)
    finish_and_read_all(cluster, store)


@pytest.mark.parametrize("store", USED)
def test_an_earlier_store_is_not_deleted_unread(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    down = cluster.sluice("down", "--dir", cluster.folder)
    assert down.code == 1
    assert "unreleased steps" in down.err
    cluster.sluice("clean").must()
    start(cluster)
    finish_and_read_all(cluster, store)


@pytest.mark.parametrize("store", [*MADE_SINCE_0_2, *UPGRADED])
def test_an_earlier_store_keeps_its_flash_through_a_reboot(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    run("rm", "-r", *Path("/dev/shm").iterdir()).must()
    assert cluster.sluice("down", "--dir", cluster.folder).code == 1
    cluster.up()
    reader = cluster.connect().reader("ocean", "g")
    for number in EVICTED:
        assert np.array_equal(reader.open(number)["field"][:], values(number))


@pytest.mark.parametrize("store", WIDE_STEPS)
def test_an_earlier_full_ledger_opens_whole(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    cluster.up()
    client = cluster.connect()
    whole = [step.step for step in client.status().buffers if step.state == "ready"]
    assert whole == list(range(WIDE_STEPS[store]))
    reader = client.reader("wide", "g")
    for number in whole:
        with reader.next() as step:
            assert step[f"{number}-{0:0>200}"][0] == values(number)[0]
            step.release()
    put_wide(client.writer("wide"), len(whole))


@pytest.mark.parametrize("release", SINCE_0_2)
def test_an_earlier_export_is_imported(lab: Lab, release: str) -> None:
    run("tar", "-xf", STORES / f"{release}-export.tar.xz").must()
    cluster = lab.up("--memory", "128MiB", "--nodes", 4)
    imported = cluster.sluice("import", "--from", "saved")
    assert imported.code == 3
    assert "'ocean' step 12: it was unfinished" in imported.err
    client = cluster.connect()
    read(client.reader("ocean", "g"), range(1, 12))
    read_lists(client)
    if release != "0.2.0":  # Whose exports had no stream's record.
        with pytest.raises(errors.RewoundError):
            client.reader("rewound", "g").next()


@pytest.mark.parametrize("store", [f"{release}-stopped" for release in ["0.1.0", *SINCE_0_2]])
def test_upgrade_old_release_destroys(lab: Lab, store: str) -> None:
    """Earlier releases refuse a log, a copy or an export whose version is above their own."""
    cluster = unpack(lab, store)
    start(cluster)
    put(cluster.connect(), "new", 0)
    folders = [cluster.folder / f"node-{node}" for node in range(4)]
    cluster.await_status(lambda _: all(version(f / "ledger/ledger.copy") > 5 for f in folders))
    cluster.sluice("export", "--to", "saved", "new").must()
    assert json.loads(Path("saved/.sluice.json").read_text())["format"] == 7
    nodes = cluster.kill(how=signal.SIGTERM)
    logs = [Path(node["data_dirs"][0], "log/ledger.log") for node in nodes if node["voter"]]
    assert [version(log) for log in logs] == [6] * 4


@pytest.mark.parametrize("rebooted", ["012", "0123"])
def test_upgrade_reboot_drops_flash(lab: Lab, rebooted: str) -> None:
    """If most hosts reboot after 0.1.0's stop, the next start waits, and deletes nothing."""
    cluster = unpack(lab, "0.1.0-stopped")
    spilled = spill_files(cluster)
    assert spilled
    run("rm", "-r", *Path("/dev/shm").glob(f"*-[{rebooted}]-memory")).must()
    started = cluster.sluice("up", "--dir", cluster.folder, "--wait", 10)
    expect(started.code == 75, started)
    expect(cluster.get(EVICTED[0], "ocean", wait=2).code == 75, "a get was answered")
    expect(spill_files(cluster) == spilled, "spill files were changed")
    if rebooted == "012":
        cluster.accept_loss(0, 1, 2, 3)
        reader = cluster.connect().reader("ocean", "g")
        error = error_of(lambda: reader.open(EVICTED[0]))
        expect(isinstance(error, errors.DataLostError), error)


def spill_files(cluster: LocalCluster) -> dict[Path, int]:
    return {file: file.stat().st_size for file in cluster.folder.glob("*/*-flash/segment-*")}


def test_k21_repeat_refused_after_upgrade(lab: Lab) -> None:
    """A put of the step that was freed last may be repeated, as after any other restart."""
    cluster = unpack(lab, "0.1.0-stopped")
    cluster.up()
    error = error_of(lambda: put(cluster.connect(), "ocean", 0))
    expect(error is None, error)


def version(record_file: Path) -> int:
    return record_file.read_bytes()[8] if record_file.exists() else 0
