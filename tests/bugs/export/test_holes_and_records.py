"""Steps with holes, and exports whose own records are damaged or cannot be written."""

import os
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
from moves import DATA_LOST, await_disks, load, moved, save

import sluice
from lab import (
    KIB,
    MIB,
    SLUICE,
    Lab,
    declaration,
    eventually,
    expect,
    filled,
    run,
    shell,
    wait_until,
)


def test_import_tiles_too_large(lab: Lab) -> None:
    """A step with scattered holes takes about as much memory after an import as before."""
    side, tile = 1536, 48
    corners = [(y, x) for y in range(0, side, tile) for x in range(0, side, tile)]
    sea = [corners[at] for at in np.random.default_rng(1).permutation(len(corners))[:700]]
    ice = sluice.Array("ice", "uint8", (side, side), fill=255)
    first = lab.up()
    first.connect().writer("s").put(
        0,
        [sluice.Piece("ice", np.ones((tile, tile), "uint8"), corner) for corner in sea],
        sluice.Declaration([ice], consumers={"g": 1}),
    )
    before, after = (
        cluster.status()["buffers"][0]["memory_bytes"] for cluster in (first, moved(lab, first))
    )
    expect(after < 1.25 * before, f"it took {before} bytes, and now takes {after}")


def test_export_holes_take_memory(lab: Lab) -> None:
    """An export with one thread stays near its 128 MiB, whatever holes the step has."""
    shape = (10, 360, 720)
    cells = np.flatnonzero(np.random.default_rng(1).random(np.prod(shape)) < 0.5)
    cluster = lab.up("--nodes", 4, "--memory", "128MiB")
    cluster.connect().writer("s").put(
        0,
        {"a": np.ones(len(cells), "float32")},
        sluice.Declaration([sluice.Array("a", "float32", shape, fill=1e20)], consumers={"g": 1}),
        start=(sluice.IndexList(cells, axes=3),),
    )
    export = lab.spawn(SLUICE, "export", "--to", "saved", "--threads", 1)
    _, status, usage = os.wait4(export.pid, 0)
    assert status == 0
    expect(usage.ru_maxrss < 300 * KIB, f"it took {usage.ru_maxrss // KIB} MiB")


@pytest.mark.parametrize(("axis", "axes"), [(0, 1), (1, 1), (2, 1), (0, 2), (1, 2), (0, 3)])
@pytest.mark.usefixtures("one_run")
def test_lists_with_holes_come_back_as_they_were(lab: Lab, axis: int, axes: int) -> None:
    """Over several chunks, with lists that hold part of the other axes, beside a box."""
    shape = [7, 5, 3]
    shape[axis + axes - 1] = 4_400_000 * shape[axis + axes - 1] // 105 + 1
    random = np.random.default_rng(axis + axes)
    values = random.integers(1, 200, shape, "uint8")
    folded = values.reshape(*shape[:axis], -1, *shape[axis + axes :])
    owner = random.integers(0, 3, folded.shape[axis])
    owner[: np.prod(shape[axis + 1 : axis + axes], dtype=int)] = 2
    held = np.zeros(folded.shape, bool)
    puts = []
    for rank in range(2):
        cells = random.permutation(np.flatnonzero(owner == rank))
        part: list[Any] = [slice(rank, None)] * folded.ndim
        start: list[Any] = [rank] * folded.ndim
        part[axis], start[axis] = cells, sluice.IndexList(cells, axes=axes)
        held[tuple(part)] = True
        puts.append([sluice.Piece(name, folded[tuple(part)], start) for name in "ab"])
    was_put = held.reshape(shape)
    edge = (slice(None),) * axis + (slice(0, 1),)
    was_put[edge] = True
    puts[0] += [sluice.Piece(name, values[edge], (0, 0, 0)) for name in "ab"]
    arrays = [sluice.Array("a", "uint8", shape, fill=255), sluice.Array("b", "uint8", shape)]
    first = lab.up("--memory", "128MiB")
    for rank, pieces in enumerate(puts):
        layout = sluice.Declaration(arrays, participants=2, consumers={"g": 1})
        first.connect().writer("s", rank).put(0, pieces, layout)

    second = moved(lab, first, "--memory", "128MiB")
    saved = xarray.open_dataset("saved/s/0", engine="zarr", consolidated=False)
    for name in "ab":
        np.testing.assert_array_equal(saved[name].values, np.where(was_put, values, np.nan))
    step = second.connect().reader("s", "g").open(0)
    np.testing.assert_array_equal(step["a"][...], np.where(was_put, values, 255))
    before, after = (each.status()["buffers"][0] for each in (first, second))
    assert after["memory_bytes"] < 1.1 * before["memory_bytes"]


def test_k18_export_hides_int64_array(lab: Lab) -> None:
    """xarray sees an array of 64-bit integers with a hole, whatever numbers it holds."""
    cluster = lab.up()
    layout = sluice.Declaration([sluice.Array("id", "int64", (2,))], consumers={"g": 1})
    cluster.connect().writer("s").put(0, {"id": np.array([8765432101234567])}, layout, start=(0,))
    save(cluster).must()
    step = xarray.open_dataset("saved/s/0", engine="zarr", consolidated=False)
    expect("id" in step, "the array is hidden")


def test_export_cannot_mend_index(lab: Lab) -> None:
    """A repeat mends the folder's index, unless that may name a step that only the folder has."""
    cluster = lab.up()
    cluster.put(0, b"data")
    save(cluster).must()
    index = Path("saved/.sluice.json")
    index.write_text("{")
    expect(save(cluster).code == 0, "a damaged index was not mended")
    index.unlink()
    expect(save(cluster).code == 0, "a missing index was not mended")
    second = lab.up(name="second")
    load(second).must()
    expect(second.gives(0, b"data"), "the new index lacks the step")

    index.write_text("{")
    second.release(0).must()
    second.put(1, b"another")
    refused = save(second)
    expect(refused.code == 1 and index.read_text() == "{", refused)


def test_missing_index_orphans_stream(lab: Lab) -> None:
    """Nor is a missing one replaced by one that leaves out a stream. Other files do not count."""
    first, second = lab.up(), lab.up(name="second")
    first.put(0, b"only here")
    second.put(0, b"another", stream="other")
    Path("saved/plots/0").mkdir(parents=True)
    Path("saved/notes").write_text("mine")
    save(first).must()
    index = Path("saved/.sluice.json")
    index.unlink()
    refused = save(second)
    expect(refused.code == 1 and not index.exists(), refused)


def test_k18_read_only_import_false_gaps(lab: Lab) -> None:
    """An import from a read-only folder can be repeated after its steps were read."""
    first = lab.up()
    for step in range(5):
        first.put(step, b"data")
    save(first).must()
    shell("mount --bind saved saved && mount -o remount,bind,ro saved")
    second = lab.up(name="second")
    load(second).must()
    for step in range(5):
        second.release(step).must()
    repeated = load(second)
    run("umount", "saved").must()
    expect(repeated.code == 0, repeated)


def test_export_passes_withheld_steps(lab: Lab) -> None:
    """An export does not succeed while the cluster has steps that it cannot give."""
    cluster = lab.nodes(3, "--flash", "256MiB")
    cluster.start_all()
    for step in range(4):
        cluster.put(step, os.urandom(20 * MIB))
    cluster.await_status(lambda status: any(s["memory_bytes"] == 0 for s in status["buffers"]))
    cluster.power_off(0, 1, 2)
    cluster.start(0)
    for node in (1, 2):
        cluster.start(node, "--state-dir", lab.folder / f"typo-{node}")
    cluster.await_refusal(1, 2)
    exported = cluster.sluice("export", "s", "--to", "early", "--wait", 2)
    expect(exported.code != 0 and "Mount them" in exported.err, exported)
    cluster.accept_loss(1, 2)
    exported = save(cluster, "s")
    expect(exported.code == DATA_LOST, exported)


def test_export_hides_dormant_loss(lab: Lab) -> None:
    """An export exits with 6 until the stream is rewound, or its consumers have been told."""
    cluster = lab.up()
    cluster.put(0, b"unread")
    await_disks(cluster)
    cluster.reboot()
    assert cluster.sluice("export", "--to", "before").code == DATA_LOST
    client = cluster.connect()
    for number in range(1000):
        with client.writer(f"member-{number}") as writer:
            writer.put(0, filled(1), declaration(1))
        client.reader(f"member-{number}", "g").release(0)
    assert "s" not in [stream["name"] for stream in cluster.status()["streams"]]
    saved = save(cluster)
    expect(saved.code == DATA_LOST and "'s'" in saved.err, saved)


def test_export_part_awaits_freed_step(lab: Lab) -> None:
    """No part is lost, so none waits out --wait."""
    cluster = lab.up()
    for step in range(1, 7):
        cluster.put(step, b"data")
    export = [SLUICE, "export", "--to", "saved", "--wait", "1h", "--part"]
    leader = lab.spawn(*export, "0/2")
    wait_until(Path("saved/.sluice.json").exists, "part 0's index")
    time.sleep(1)  # For it to begin the step, which leaves no trace.
    cluster.release(1).must()
    parts = [leader, lab.spawn(*export, "1/2")]
    expect(eventually(lambda: [part.poll() for part in parts] == [0, 0]), "they stand still")
