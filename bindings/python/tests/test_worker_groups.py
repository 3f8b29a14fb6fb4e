"""Groups of workers, and waits for any of many streams, in Python and through the command."""

import multiprocessing
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import sluice
from sluice import errors
from sluice._holds import Hold
from support import held_steps, put_steps

WAIT = 120


def test_a_dropped_step_goes_to_another_worker(client: sluice.Client, stream: str) -> None:
    first, second = (client.worker(stream, "analysis") for _ in range(2))
    with client.writer(stream) as writer:
        put_steps(writer, range(2))
    dropped, other = first.next(), second.next()
    assert [(step.number, step.delivery) for step in (dropped, other)] == [(0, 1), (1, 1)]
    other.release()
    dropped.unpin()
    again = second.next()
    assert (again.number, again.delivery) == (0, 2)
    with pytest.raises(errors.ConflictError, match="another worker"):
        first.release(0)
    again.release()
    assert list(first) == []
    assert held_steps(client, stream) == []
    (shown,) = next(s for s in client.status().streams if s.name == stream).subscriptions
    assert shown.workers


@pytest.mark.parametrize("learns_by", ["get", "release"])
def test_a_worker_that_lost_its_step_must_take_it_again_to_release_it(
    client: sluice.Client, stream: str, learns_by: str
) -> None:
    first, second = (client.worker(stream, "analysis") for _ in range(2))
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    lost = first.next()
    assert isinstance(lost._access, Hold)
    lost._access._handle.get().unpin(WAIT)  # As when its lease lapses, the handle stays.
    second.next().unpin()
    with pytest.raises(errors.ConflictError, match="another worker"):
        lost["n"][...] if learns_by == "get" else lost.release()
    if learns_by == "release":
        with pytest.raises(errors.ConflictError, match="another worker"):
            first.release(0)
    again = first.next()
    assert (again.number, again.delivery) == (0, 3)
    first.release(0)
    assert held_steps(client, stream) == []


def test_mistakes_with_workers_are_named(client: sluice.Client, stream: str) -> None:
    worker = client.worker(stream, "pool")
    with pytest.raises(errors.InvalidArgumentError, match="cannot choose"):
        worker.open(0)
    with pytest.raises(errors.InvalidArgumentError, match="group of workers"):
        client.reader(stream, "pool").next()
    with pytest.raises(errors.InvalidArgumentError, match="no readers"):
        client.any_of([]).next()
    client.unsubscribe(stream, "pool")
    with pytest.raises(errors.AbortedError):
        worker.next()


def test_every_worker_is_told_of_a_rewind(client: sluice.Client, stream: str) -> None:
    workers = [client.worker(stream, "analysis") for _ in range(2)]
    put_steps(client.writer(stream), range(2))
    held = [worker.next() for worker in workers]
    client.rewind(stream, 0)
    put_steps(client.writer(stream), range(2))
    for worker, old in zip(workers, held, strict=True):
        for call in (old.release, worker.next):
            with pytest.raises(errors.RewoundError):
                call()
        new = worker.next()
        assert (new.number, new.attempt, new.delivery) == (old.number, 1, 1)
        new.release()


def steps_done(cluster: Path, stream: str) -> list[int]:
    done = []
    for step in sluice.connect(cluster).worker(stream, "analysis"):
        with suppress(errors.ConflictError):  # A starved process may lose its lease.
            step.release()
            done.append(step.number)
    return done


def test_forked_workers_do_each_step_once(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    with multiprocessing.get_context("fork").Pool(4) as pool:
        shares = pool.starmap_async(steps_done, [(cluster, stream)] * 4)
        with client.writer(stream) as writer:
            put_steps(writer, range(60))
        seen = sorted(sample for share in shares.get(WAIT) for sample in share)
    assert seen == list(range(60))


def test_any_of_reads_all_streams_and_names_the_one_that_fails(
    client: sluice.Client, stream: str
) -> None:
    names = [f"{stream}-{member}" for member in range(3)]
    members = client.any_of(client.reader(name, "analysis") for name in names)
    put_steps(client.writer(names[2]), range(1))
    step = members.next()
    assert step.stream == names[2]
    client.rewind(names[2], 0)
    with pytest.raises(errors.RewoundError):
        members.next()
    assert members.reader
    assert members.reader.stream == names[2]
    for count, name in enumerate(names):
        with client.writer(name) as writer:
            put_steps(writer, range(count))
    with pytest.raises(errors.InvalidArgumentError, match="not released"):
        list(members)
    seen = []
    for step in members:
        seen.append((names.index(step.stream), step.number))
        step.release()
    assert sorted(seen) == [(1, 0), (2, 0), (2, 1)]


def test_a_lost_race_for_one_streams_last_step_does_not_end_the_others(
    client: sluice.Client, stream: str
) -> None:
    names = [f"{stream}-{member}" for member in range(12)]
    for name in names:
        with client.writer(name) as writer:
            put_steps(writer, range(1))

    def release_all(members: sluice.AnyOf) -> None:
        for step in members:
            with suppress(errors.ConflictError):
                step.release()

    def work(members: sluice.AnyOf) -> None:
        with pytest.raises(errors.RetryableError):  # `stream` itself never ends.
            release_all(members)

    crews = [
        [client.worker(name, "analysis", stand_by=False) for name in [*names, stream]]
        for _ in range(4)
    ]
    with ThreadPoolExecutor(len(crews)) as pool:
        list(pool.map(work, (client.any_of(crew, timeout=1) for crew in crews)))


def test_the_command_releases_only_what_its_script_has_done(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    def work(script: str) -> tuple[int, str]:
        words = ["sluice", "work", stream, "analysis", "--cluster", str(cluster)]
        done = subprocess.run(
            [*words, "--", "sh", "-c", script], stdout=subprocess.PIPE, text=True, check=False
        )
        return done.returncode, done.stdout

    with client.writer(stream) as writer:
        put_steps(writer, range(3))
    assert work('[ "$SLUICE_STEP" = 0 ]') == (1, "")
    assert held_steps(client, stream) == [1, 2]
    get = 'sluice get "$SLUICE_STREAM" "$SLUICE_STEP" --observe --array n -o /dev/null'
    assert work(f'{get} && echo "$SLUICE_STEP,$SLUICE_DELIVERY"') == (0, "1,2\n2,1\n")
    assert held_steps(client, stream) == []


def test_the_command_tells_of_the_rewind_that_made_its_script_fail(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    words = ["sluice", "work", stream, "analysis", "--cluster", str(cluster), "--", "sh", "-c"]
    script = 'sluice rewind "$SLUICE_STREAM" 0; exit 1'
    done = subprocess.run([*words, script], capture_output=True, text=True, check=False)
    assert done.returncode == 5, done.stderr
    assert "left for another worker" not in done.stderr


def set_aside(client: sluice.Client, stream: str) -> list[int]:
    (shown,) = next(s for s in client.status().streams if s.name == stream).subscriptions
    return shown.set_aside


def test_a_step_that_keeps_failing_is_set_aside(client: sluice.Client, stream: str) -> None:
    worker, seen = client.worker(stream, "analysis", max_deliveries=3), []
    with client.writer(stream) as writer:
        put_steps(writer, range(3))
    for _ in range(5):
        step = worker.next()
        seen.append((step.number, step.delivery))
        (step.unpin if step.number == 1 else step.release)()
    assert seen == [(0, 1), (1, 1), (1, 2), (1, 3), (2, 1)]
    for told in (worker, client.worker(stream, "analysis", max_deliveries=3)):
        with pytest.raises(errors.ConflictError, match="aside: delivery 3") as caught:
            told.next()
        assert caught.value.step == 1
    assert set_aside(client, stream) == held_steps(client, stream) == [1]
    step = client.worker(stream, "analysis", max_deliveries=4).next()
    assert (step.number, step.delivery, set_aside(client, stream)) == (1, 4, [])


def test_a_hung_workers_step_is_set_aside(client: sluice.Client, stream: str) -> None:
    hung = client.worker(stream, "analysis", time_limit=0.1)
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    step = hung.next()
    with pytest.raises(errors.ConflictError, match="passed the time limit"):
        client.worker(stream, "analysis", time_limit=0.1).next()
    with pytest.raises(errors.ConflictError, match="its time limit"):
        step["n"].read()
    assert set_aside(client, stream) == [0]
    step.release()  # Nobody else has taken it.
    assert list(hung) == held_steps(client, stream) == []


def test_a_hung_workers_step_goes_to_another(client: sluice.Client, stream: str) -> None:
    hung = client.worker(stream, "analysis", time_limit=0.1, max_deliveries=2)
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    step = hung.next()
    again = client.worker(stream, "analysis", time_limit=WAIT, max_deliveries=2).next()
    assert (again.number, again.delivery) == (0, 2)
    with pytest.raises(errors.ConflictError, match="another worker"):
        step.release()
    again.release()


@pytest.mark.parametrize("limit", ["time_limit", "max_deliveries"])
def test_a_limit_of_0_is_refused(client: sluice.Client, stream: str, limit: str) -> None:
    options: dict[str, Any] = {limit: 0}
    with pytest.raises(errors.InvalidArgumentError, match=limit):
        client.worker(stream, "analysis", **options)


def test_the_command_goes_on_past_steps_that_it_sets_aside(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    def run(*words: str) -> subprocess.CompletedProcess[str]:
        command = ["sluice", words[0], "--cluster", str(cluster), *words[1:]]
        return subprocess.run(command, capture_output=True, text=True, check=False, timeout=WAIT)

    def work(limit: str, script: str) -> subprocess.CompletedProcess[str]:
        return run("work", stream, "analysis", limit, "--", "sh", "-c", script)

    with client.writer(stream) as writer:
        put_steps(writer, range(3))
    done = work("--max-deliveries=2", 'echo "$SLUICE_STEP"; [ "$SLUICE_STEP" = 2 ]')
    assert (done.returncode, done.stdout.split()) == (1, ["0", "0", "1", "1", "2"])
    assert done.stderr.count("is set aside") == 2, done.stderr
    assert f"set step 0 of '{stream}' aside, and 1 more" in run("status").stdout
    # The output ends only once the shell's child has been killed too.
    done = work("--time-limit=100ms", "sleep 1000; true")
    assert (done.returncode, done.stderr.count("passed the time limit, so")) == (1, 2)
    assert set_aside(client, stream) == [0, 1]
    assert work("--time-limit=1h", "true").returncode == 0
    assert held_steps(client, stream) == []


def test_a_command_with_a_time_limit_may_use_the_terminal(
    cluster: Path, client: sluice.Client, stream: str
) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    words = ["sluice", "work", "--cluster", str(cluster), stream, "analysis", "--time-limit=1m"]
    keyboard, terminal = os.openpty()
    with os.fdopen(keyboard, "rb"), os.fdopen(terminal, "rb") as typed:
        in_foreground = ["setsid", "--ctty", "--wait", *words, "--", "stty", "-echo"]
        subprocess.run(in_foreground, stdin=typed, check=True, timeout=WAIT)
    assert held_steps(client, stream) == []
