"""Imports that do not bring back all that was saved, or that hide what was not."""

import numpy as np
import pytest
from moves import DATA_LOST, END, REWOUND, await_disks, load, read_on, save

import sluice
from lab import Lab, expect


@pytest.mark.parametrize("again", [False, True])
def test_export_during_restore_empties_backup(lab: Lab, again: bool) -> None:
    """A regular export falls between the rewind that a restore needs and its import."""
    cluster = lab.up()
    for step in range(5):
        cluster.put(step, b"only copy")
    save(cluster).must()
    await_disks(cluster)
    cluster.reboot()
    assert "rewind" in load(cluster).err
    cluster.sluice("rewind", "s", 0).must()
    if again:
        save(cluster)
    imported = load(cluster, "--restore")
    expect(cluster.steps() == list(range(5)), f"the saved steps are gone: {imported}")
    save(cluster, "s").must()


def test_a_model_that_goes_on_after_a_loss_ends_the_saved_steps(lab: Lab) -> None:
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"first attempt")
    save(cluster).must()
    await_disks(cluster)
    cluster.reboot()
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"second attempt", "--attempt", 1)
    save(cluster, "s").must()
    second = lab.up(name="second")
    load(second)
    assert second.steps() == [0]


@pytest.mark.parametrize("restored", [False, True])
def test_restore_hides_later_loss(lab: Lab, restored: bool) -> None:
    """Steps 3 and 4 were acknowledged after the last export, and then every node was wiped."""
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"saved")
    save(cluster).must()
    for step in (3, 4):
        cluster.put(step, b"lost")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    assert cluster.status()["may_lack_streams"]

    if restored and load(cluster).code == DATA_LOST:
        return
    cluster.put(5, b"later")
    cluster.sluice("close", "s").must()
    seen = read_on(cluster)
    expect(f"exit {DATA_LOST}" in seen, f"nobody was told of steps 3 and 4: {seen}")


def test_a_restore_that_lacks_nothing_reports_no_loss(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"saved")
    save(cluster).must()
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    load(cluster).must()
    cluster.put(3, b"later")
    cluster.sluice("close", "s").must()
    assert read_on(cluster)[:4] == [0, 1, 2, 3]


@pytest.mark.parametrize("count", [50, 1000])
def test_import_of_small_arrays_does_not_fit(lab: Lab, count: int) -> None:
    """A backlog of steps of 1 MB, in that many arrays, fits a cluster like the one that held it."""
    saved = lab.tmpfs("saved", "1g")
    values = np.frombuffer(np.random.default_rng(0).bytes(256_000 // count * 4), np.float32)
    arrays = [sluice.Array(f"t{number}", "float32", values.shape) for number in range(count)]
    declared = sluice.Declaration(arrays, consumers={"g": 1})
    pieces = {array.name: values for array in arrays}
    first = lab.up("--nodes", 4)
    writer = first.connect().writer("s")
    for step in range(48):
        writer.put(step, pieces, declared)
    writer.detach()
    first.sluice("export", "--to", saved, quiet=True).must()

    second = lab.up("--nodes", 4, name="second")
    imported = second.sluice("import", "--from", saved, "--wait", 60, quiet=True)
    expect(imported.code == 0, imported.err)


@pytest.mark.parametrize("rewound", ["before the move", "after it"])
def test_export_forgets_lost_groups(lab: Lab, rewound: str) -> None:
    """A group read steps, and the only record of that was wiped. Its results are then stale."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"first attempt")
    cluster.release(0).must()
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    attempt = int(
        cluster.sluice("rewind", "s", 0 if rewound == "before the move" else 1).must().out
    )
    save(cluster, "s").must()

    second = lab.up(name="second")
    load(second).must()
    if rewound == "after it":
        attempt = int(second.sluice("rewind", "s", 0).must().out)
    second.put(0, b"second attempt", "--attempt", attempt)
    second.sluice("close", "s", "--attempt", attempt).must()
    seen = read_on(second)
    expect(seen[-3:] == [f"exit {REWOUND}", 0, f"exit {END}"], seen)
