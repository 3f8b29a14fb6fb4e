"""A subscriber keeps the steps that it has not released, and a monitor stalls no model."""

from contextlib import suppress

import numpy as np

from lab import MIB, Lab, expect, noise
from sluice import Array, Declaration, errors


def test_old_job_releases_for_new(lab: Lab) -> None:
    cluster = lab.up()
    rank = ("--group", "plots", "--consumer", 0)
    cluster.sluice("subscribe", "s", "plots", "--ranks", 2).must()
    cluster.put(0, b"two halves")
    cluster.release(0).must()
    cluster.sluice("next", "s", *rank).must()
    cluster.sluice("subscribe", "s", "plots", "--ranks", 1).must()
    cluster.sluice("release", "s", 0, *rank)
    expect(cluster.steps() == [0], "a rank that read half of the step freed it")
    cluster.sluice("next", "s", *rank, "--ranks", 1).must()
    cluster.sluice("release", "s", 0, *rank)
    cluster.sluice("release", "s", 0, *rank, "--ranks", 2)
    expect(cluster.steps() == [0], "the new job's `next` let the old job's release through")
    cluster.sluice("release", "s", 0, *rank, "--ranks", 1).must()
    assert cluster.steps() == []


def test_old_script_runs_on(lab: Lab) -> None:
    cluster = lab.up()
    rank = ("--group", "plots", "--consumer", 0)
    for step, ranks in enumerate((2, 1)):
        cluster.sluice("subscribe", "s", "plots", "--ranks", ranks).must()
        cluster.put(step, b"two halves")
        cluster.release(step).must()
        # Both times, this is rank 0 of the job of two.
        cluster.sluice("get", "s", step, *rank, "-o", "-")
        cluster.sluice("release", "s", step, *rank)
    expect(cluster.steps() == [0, 1], "a rank of the old job freed a step of the new")
    for words in (("next", "s"), ("get", "s", 1, "-o", "-"), ("release", "s", 1)):
        assert "add `--ranks 1`" in cluster.sluice(*words, *rank).err
        too_many = "a job of 2 cannot" if words[0] == "release" else "caller has ranks=2"
        assert too_many in cluster.sluice(*words, *rank, "--ranks", 2).err
        assert cluster.steps() == [0, 1]
        cluster.sluice(*words, *rank, "--ranks", 1).must()
    assert cluster.steps() == [0]


def test_old_script_runs_on_after_import(lab: Lab) -> None:
    first, second = lab.up(), lab.up(name="second")
    saved = first.file.parent.parent / "saved"
    for group, ranks in (("before", 2), ("before", 1), ("across", 2), ("never", 1)):
        first.sluice("subscribe", "s", group, "--ranks", ranks).must()
    first.put(0, b"two halves")
    first.sluice("export", "--to", saved).must()
    for group in ("across", "never"):
        second.sluice("subscribe", "s", group).must()
    second.sluice("import", "--from", saved).must()
    release = ("release", "s", 0, "--consumer", 0, "--group")
    second.sluice(*release, "never").must()
    for group in ("before", "across"):
        assert "add `--ranks 1`" in second.sluice(*release, group).err
        second.sluice(*release, group, "--ranks", 1).must()


def test_import_drops_begun_step(lab: Lab) -> None:
    first = lab.up()
    saved = first.file.parent.parent / "saved"
    first.sluice("subscribe", "s", "plots").must()
    first.put(1, b"odd")
    first.release(1).must()
    first.sluice("next", "s", "--group", "plots", "--consumer", 0).must()
    first.sluice("subscribe", "s", "plots", "--every", 2).must()
    assert first.steps() == [1]
    first.sluice("export", "--to", saved).must()
    second = lab.up(name="second")
    second.sluice("import", "--from", saved).must()
    expect(second.steps() == [1], "the import freed a step that its subscriber held")
    second.sluice("subscribe", "s", "plots", "--every", 4).must()
    second.sluice("next", "s", "--group", "plots", "--consumer", 0).must()
    assert second.steps() == [1]
    second.sluice("release", "s", 1, "--group", "plots", "--consumer", 0).must()
    assert second.steps() == []


def test_dead_monitor_rank_stalls_model(lab: Lab) -> None:
    values = np.frombuffer(noise(8 * MIB), "u1")
    layout = Declaration([Array("a", "u1", values.size)])
    with lab.up().connect() as client:
        client.subscribe("s", "monitor", ranks=2, max_lag=1000)
        writer, reader = client.writer("s"), client.reader("s", "monitor", 0)
        for step in range(200):
            try:
                writer.put(step, {"a": values}, layout, timeout=3)
            except errors.BackpressureError as error:
                expect(False, error)
            with suppress(errors.AlreadyFreedError):  # The group may skip it.
                reader.open(step).release()


def test_old_script_confirms_for_new(lab: Lab) -> None:
    cluster = lab.up()
    rank = ("--group", "plots", "--consumer", 0)
    for ranks in (2, 1):
        cluster.sluice("subscribe", "s", "plots", "--ranks", ranks).must()
    cluster.put(0, b"two halves")
    cluster.sluice("next", "s", *rank, "--ranks", 1).must()
    cluster.sluice("rewind", "s", 0).must()
    next_step = ("next", "s", *rank, "--ranks", 1)
    assert "sluice confirm" in cluster.sluice(*next_step).err
    for stated, told in (((), "add `--ranks 1`"), (("--ranks", 2), "caller has ranks=2")):
        expect(told in cluster.sluice("confirm", "s", *rank, *stated).err, "the old job confirmed")
    assert "sluice confirm" in cluster.sluice(*next_step).err
    cluster.sluice("confirm", "s", *rank, "--ranks", 1).must()
    with cluster.connect().writer("s") as writer:
        writer.put(0, {"a": noise(8)}, Declaration([Array("a", "u1", 8)]))
    cluster.sluice(*next_step).must()
