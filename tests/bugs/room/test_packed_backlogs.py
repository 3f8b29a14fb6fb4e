"""Steps whose values pack: what memory then holds, and that every way of reading them is exact."""

from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import sluice
from lab import Lab, LocalCluster
from lab.steps import error_of

SHAPE = (8, 256, 256)
PARTS: list[Any] = [np.s_[:, :, :], np.s_[:, :, 200], np.s_[3, 7:9, 90:]]
DECLARED = sluice.Declaration([sluice.Array("t", "float32", SHAPE)], consumers={"g": 1})


def ocean(step: int) -> NDArray[np.float32]:
    """It packs a little over twice, and is a view without its halo."""
    field = 8 + np.random.default_rng(step).random((8, 258, 258), np.float32) / 8
    field[:, :, :86] = np.nan
    return field[:, 1:-1, 1:-1]


def fill(cluster: LocalCluster) -> int:
    """Returns how many steps it has taken."""
    with cluster.connect().writer("s") as writer:
        for step in range(1000):
            put = partial(writer.put, step, {"t": ocean(step)}, DECLARED, timeout=3)
            while error := error_of(put):
                if isinstance(error, sluice.errors.BackpressureError):
                    return step
                assert isinstance(error, sluice.errors.RetryableError)
    raise AssertionError("memory never filled")


def check(cluster: LocalCluster, steps: range) -> None:
    observer = cluster.connect().observer("s")
    for number in steps:
        with observer.open(number) as step:
            for part in PARTS:
                assert step["t"][part].tobytes() == ocean(number)[part].tobytes()


def stored_for_a_byte(cluster: LocalCluster) -> list[float]:
    return [each.memory_bytes / each.written_bytes for each in cluster.connect().status().buffers]


def test_a_backlog_packs_on_one_host(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    """It is also repaired, and fits again when it is exported and imported."""
    size = "--nodes", 5, "--memory", "64MiB"
    cluster = lab.up(*size)
    held = fill(cluster)
    cluster.sluice("export", "--to", lab.folder / "saved", quiet=True).must()
    second = lab.up(*size, name="second")
    second.sluice("import", "--from", lab.folder / "saved", "--wait", 60, quiet=True).must()
    check(second, range(held))

    cluster.reboot(0)
    cluster.await_protected(5)
    cluster.kill(1)
    check(cluster, range(held))

    monkeypatch.setenv("SLUICE_PACKING", "off")
    held_raw = fill(lab.up(*size, name="third"))
    print(f"{held} steps packed, and {held_raw} raw")
    assert held >= 1.9 * held_raw


def test_packing_is_set_by_the_environment(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = lab.up("--nodes", 4)
    rows = np.random.default_rng(0).permutation(256)

    def put(stream: str) -> None:
        writer = cluster.connect().writer(stream)
        writer.put(0, {"t": ocean(0)[:, rows]}, DECLARED, start=(0, sluice.IndexList(rows), 0))
        writer.detach()

    put("on one host")
    monkeypatch.setenv("SLUICE_PACKING", "ON")
    put("s")
    monkeypatch.setenv("SLUICE_PACKING", "0")
    put("s")  # A repeat is known by its raw bytes.
    raw, packed = stored_for_a_byte(cluster)
    assert raw > 1.5 > 2 * packed
    check(cluster, range(1))

    monkeypatch.setenv("SLUICE_PACKING", "zstd")
    assert "auto, on or off" in str(error_of(cluster.connect))


def test_the_most_threads_unpack_within_memory(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each new client is served by the next thread."""
    monkeypatch.setenv("SLUICE_PACKING", "on")
    cluster = lab.up("--memory", "64MiB", "--threads", 64)
    fill(cluster)
    for _ in range(128):
        with cluster.connect() as client, client.observer("s").open(0) as step:
            step["t"][:, :, 200]
    for node in cluster.nodes():
        words = Path(f"/proc/{node['pid']}/status").read_text().split()
        peak_kib = int(words[words.index("VmHWM:") + 1])
        assert peak_kib < (64 - 8) * 1024, "it must leave the ledger's share, which is hardly used"
