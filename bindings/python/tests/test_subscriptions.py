"""Groups that the model does not name, in Python and through the command."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sluice
from sluice import Array, errors
from support import MIB, declare, held_steps, put_steps, read_all, running_cluster, skip_all

# An open is refused by the subscription, and a release by its step.
OF_TWO_RANKS = "ranks=1, and this caller has ranks=2|has 1 ranks for .*, so a job of 2 cannot"


def command(cluster: Path, *words: object, code: int = 0) -> str:
    arguments = ["sluice", "--cluster", str(cluster), *map(str, words)]
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    assert result.returncode == code, result.stderr
    return result.stdout


def test_a_group_joins_a_running_stream_and_leaves(client: sluice.Client, stream: str) -> None:
    writer = client.writer(stream)
    put_steps(writer, range(3))
    assert client.subscribe(stream, "plots", every=2, arrays="n") == 3
    put_steps(writer, range(3, 8))
    assert skip_all(client.reader(stream, "analysis").open(n) for n in range(8))
    assert held_steps(client, stream) == [4, 6]
    (shown,) = next(s for s in client.status().streams if s.name == stream).subscriptions
    assert (shown.group, shown.terms.arrays, shown.held_steps) == ("plots", ["n"], 2)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.reader(stream, "plots").open, 100)
        client.unsubscribe(stream, "plots")
        assert isinstance(waiting.exception(), errors.AbortedError)
    assert held_steps(client, stream) == []


def test_steps_with_no_consumers_wait_for_a_subscriber(client: sluice.Client, stream: str) -> None:
    with client.writer(stream) as writer:
        for n in range(3):
            writer.put(n, {"n": np.array(n)}, sluice.Declaration([Array("n", "int64")]))
    assert all(b.awaits_subscriber for b in client.status().buffers if b.stream == stream)
    assert client.subscribe(stream, "late") == 0
    assert read_all(client.reader(stream, "late")) == [0, 1, 2]


def test_a_rank_reads_a_step_again_once_its_group_is_cut_anew(
    client: sluice.Client, stream: str
) -> None:
    client.subscribe(stream, "g", ranks=2)
    with client.writer(stream) as writer:
        put_steps(writer, range(2), consumers={})
    reader = client.reader(stream, "g")
    step = reader.next()
    assert client.subscribe(stream, "g", ranks=1) == 0
    for call in (step.release, lambda: reader.release(0), lambda: reader.release(1), reader.next):
        with pytest.raises(errors.ConflictError, match=OF_TWO_RANKS):
            call()
    assert read_all(client.reader(stream, "g")) == [0, 1]


@pytest.mark.parametrize("begins_first", [False, True])
def test_an_old_job_that_runs_on_takes_no_step_from_the_new(
    client: sluice.Client, stream: str, begins_first: bool
) -> None:
    if not begins_first:
        client.subscribe(stream, "g", ranks=2)
    old = client.reader(stream, "g", timeout=0.2)
    answered = False
    while not answered:
        with pytest.raises(errors.RetryableError) as waited:
            old.next()
        answered = isinstance(waited.value, errors.NotYetError)
    old.timeout = 120
    with client.writer(stream) as writer:
        if begins_first:
            client.subscribe(stream, "g", ranks=2)
        put_steps(writer, range(2), consumers={})
    if begins_first:
        old.next().release()
    client.subscribe(stream, "g", ranks=1)
    told = "must state its job's size" if begins_first else "caller has ranks=2"
    for call in (old.next, lambda: old.open(1), client.any_of([old]).next):
        with pytest.raises(errors.ConflictError, match=told):
            call()
    assert read_all(client.reader(stream, "g")) == [0, 1]


@pytest.mark.parametrize("leaves", [False, True])
def test_a_new_reader_of_a_resized_group_needs_a_client_that_subscribed(
    cluster: Path, client: sluice.Client, stream: str, leaves: bool
) -> None:
    with sluice.connect(cluster) as old, sluice.connect(cluster) as silent:
        old.subscribe(stream, "g", ranks=2)
        with client.writer(stream) as writer:
            put_steps(writer, range(2), consumers={})
        silent.reader(stream, "g").next().release()
        if leaves:
            client.unsubscribe(stream, "g")
        client.subscribe(stream, "g", ranks=1)
        for job, told in ((old, OF_TWO_RANKS), (silent, "`ranks` set to 1")):
            with pytest.raises(errors.ConflictError, match=told):
                job.reader(stream, "g").next()
            with pytest.raises(errors.ConflictError, match=told):
                job.reader(stream, "g").release(1)
        silent.subscribe(stream, "g", ranks=1)
        assert read_all(silent.reader(stream, "g")) == [0, 1]


def test_the_workers_of_a_resized_group_state_its_one_rank(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    for ranks in (2, 1):
        client.subscribe(stream, "g", ranks=ranks)
    with client.writer(stream) as writer:
        put_steps(writer, range(2), consumers={})
    with sluice.connect(cluster) as other:
        assert read_all(other.worker(stream, "g")) == [0, 1]


def test_a_stopped_monitor_never_stalls_the_model(client: sluice.Client, stream: str) -> None:
    values = np.random.default_rng(0).integers(256, size=32 * MIB, dtype="u1")
    declaration = declare(Array("a", "u1", values.size), consumers={}, queue_limit=1)
    client.subscribe(stream, "monitor", max_lag=1000)
    reader = client.reader(stream, "monitor")
    with client.writer(stream) as writer:
        writer.put(0, {"a": values}, declaration)
        first = reader.next()
        for n in range(1, 30):
            writer.put(n, {"a": values}, declaration)
    assert np.array_equal(first["a"][...], values)
    first.release()
    step = reader.next()
    assert step.number > 1
    assert step.skipped == [range(1, step.number)]
    step.release()
    assert skip_all(reader) == list(range(step.number + 1, 30))
    assert reader.skipped() == []


@pytest.mark.parametrize(
    "terms",
    [{"ranks": 0}, {"every": 0}, {"max_lag": 0}, {"max_lag": -1}, {"arrays": [""]}, {"arrays": []}],
)
def test_wrong_terms_are_refused(client: sluice.Client, stream: str, terms: dict[str, Any]) -> None:
    with pytest.raises(errors.InvalidArgumentError):
        client.subscribe(stream, "g", **terms)


def test_status_names_the_slow_consumer_behind_a_stopped_monitor(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    client.subscribe(stream, "monitor", max_lag=5)
    put_steps(client.writer(stream), range(2))
    client.reader(stream, "analysis").release(0)
    lines = command(cluster, "status").splitlines()
    assert any(f"Step 1 of '{stream}'" in line and "'analysis'" in line for line in lines)


def test_an_export_carries_subscriptions_releases_and_skips(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "a") as file, sluice.connect(file) as client:
        assert command(file, "subscribe", "s", "pair", "--ranks", 2) == "0\n"
        command(file, "subscribe", "--arrays", "x, n", "s", "monitor", "--max-lag", 2)
        command(file, "subscribe", "to-come", "even", "--every", 2)
        for name in ("s", "unclaimed"):
            with client.writer(name) as writer:
                put_steps(writer, range(5), consumers={})
        client.reader("s", "pair", 1).release(0)
        client.subscribe("s", "late", first_step=4)
        assert "waits for `sluice subscribe`" in command(file, "status")
        command(file, "down", "--dir", file.parent, code=1)
        command(file, "export", "--to", tmp_path / "saved")
    with running_cluster(tmp_path / "b") as file, sluice.connect(file) as client:
        client.subscribe("s", "late")  # Its job has started before the import.
        command(file, "import", "--from", tmp_path / "saved")
        streams = {s["name"]: s for s in json.loads(command(file, "status", "--json"))["streams"]}
        assert streams["to-come"]["subscriptions"][0]["every"] == 2
        assert "n,x" in command(file, "status")
        assert command(file, "next", "s", "--group", "monitor", "--consumer", 0, "--skipped") == (
            "3\nskipped 0 1 2\n"
        )
        assert read_all(client.reader("s", "monitor")) == [3, 4]
        assert read_all(client.reader("s", "late")) == [4]
        assert read_all(client.reader("s", "pair", 1)) == [1, 2, 3, 4]
        assert read_all(client.reader("s", "pair", 0)) == [0, 1, 2, 3, 4]
        assert held_steps(client, "s") == []
        assert held_steps(client, "unclaimed") == [0, 1, 2, 3, 4]
        command(file, "unsubscribe", "s", "pair")
        command(file, "unsubscribe", "s", "pear", code=1)
