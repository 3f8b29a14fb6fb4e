"""Reading as no consumer."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sluice
from sluice import Array, errors
from support import MIB, declare, held_steps, put_steps, skip_all


def test_it_takes_no_step_from_a_consumer(client: sluice.Client, stream: str) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(3))
        client.declare(stream, 3, declare())
    observer = client.observer(stream)
    assert observer.steps() == [0, 1, 2]
    with observer.open(1) as step:
        assert step["n"][()] == 1
        assert {buffer.state for buffer in client.status().buffers if buffer.step < 3} == {"ready"}
    assert observer.latest()["n"][()] == observer.latest().number == 2
    client.abort(stream, 3)
    assert skip_all(client.reader(stream, "analysis")) == [0, 1, 2]
    assert observer.steps() == []


def test_a_step_that_goes_while_it_is_open_gives_an_error(
    client: sluice.Client, stream: str
) -> None:
    put_steps(client.writer(stream), range(3))
    freed, aborted, rewound = map(client.observer(stream).open, range(3))
    client.reader(stream, "analysis").release(0)
    client.abort(stream, 1)
    client.rewind(stream, 2)
    put_steps(client.writer(stream), range(2, 3))
    with pytest.raises(errors.AlreadyFreedError):
        freed["n"][()]
    with pytest.raises(errors.AbortedError):
        aborted["n"][()]
    with pytest.raises(errors.RewoundError):
        rewound["n"][()]


def test_next_gives_only_newer_steps_also_across_a_rewind(
    client: sluice.Client, stream: str
) -> None:
    observer = client.observer(stream)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(observer.next)
        put_steps(client.writer(stream), range(1))
        assert waiting.result().number == 0
    put_steps(client.writer(stream), range(1, 5))
    assert observer.next().number == 4
    client.rewind(stream, 2)
    with client.writer(stream) as writer:
        put_steps(writer, range(2, 3))
    assert [(step.attempt, step.number) for step in observer] == [(1, 2)]


def test_the_newest_step_is_kept_and_never_holds_the_model_up(
    client: sluice.Client, stream: str
) -> None:
    writer, reader = client.writer(stream), client.reader(stream, "analysis")
    for number in range(3):
        put_steps(writer, range(number, number + 1), keep_newest=True, queue_limit=1)
        assert held_steps(client, stream) == [number]
        reader.release(number)
        assert client.observer(stream).latest()["n"][()] == number
    writer.close()
    assert skip_all(client.reader(stream, "analysis")) == []


def test_a_kept_step_waits_for_its_consumers_like_any_other(
    client: sluice.Client, stream: str
) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(3), keep_newest=True)
    assert skip_all(client.reader(stream, "analysis")) == [0, 1, 2]
    assert held_steps(client, stream) == [2]


def test_a_kept_step_with_no_consumers_has_no_readers(client: sluice.Client, stream: str) -> None:
    put_steps(client.writer(stream), range(1), consumers={}, keep_newest=True)
    with pytest.raises(errors.InvalidArgumentError, match="no consumers: observe it"):
        client.reader(stream, "analysis").open(0)


def test_a_race_with_frees_gives_exact_bytes_or_an_error(
    client: sluice.Client, stream: str
) -> None:
    declaration = declare(Array("t", "int64", MIB), consumers={}, keep_newest=True)

    def model() -> None:
        with client.writer(stream) as writer:
            for number in range(60):
                writer.put(number, {"t": np.full(MIB, number)}, declaration)

    seen = []
    with ThreadPoolExecutor() as pool:
        running = pool.submit(model)
        for step in client.observer(stream):
            try:
                assert (step["t"][:] == step.number).all()
            except errors.AlreadyFreedError:
                continue
            seen.append(step.number)
        running.result()
    assert seen[-1] == 59
    assert seen == sorted(set(seen))
