"""An unnamed run is one client, so two copies of a model in one process never share a step."""

import pytest

import sluice
from lab import Lab, declaration, error_of, expect, filled

HALVES = declaration(8, participants=2)


def test_two_clients_of_one_process_mix_a_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    one, other = cluster.connect(), cluster.connect()
    first = one.writer("s", 0, run=None if trigger else "one")
    first.put(0, filled(4, 1), HALVES)
    second = other.writer("s", 1, run=None if trigger else "other")
    error = error_of(lambda: second.put(0, filled(4, 2), HALVES, start=(4,), timeout=2))
    expect(error is not None, "two copies have filled one step")


def test_clients_that_take_the_advice_fill_a_step_together(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    clients = [cluster.connect(), cluster.connect()]

    def put(stream: str, run: str | None) -> None:
        writers = [client.writer(stream, rank, run=run) for rank, client in enumerate(clients)]
        for rank, writer in enumerate(writers):
            writer.put(0, filled(4, rank), HALVES, start=(4 * rank,))

    with pytest.raises(sluice.errors.InvalidArgumentError, match=r"several clients.*option `run`"):
        put("unnamed", None)
    put("named", "model")
    assert clients[0].reader("named", "g").next()["a"][:].tolist() == [0] * 4 + [1] * 4


@pytest.mark.parametrize("lets_go_first", [False, True])
def test_a_lone_program_that_reconnects_resumes(lab: Lab, lets_go_first: bool) -> None:
    cluster = lab.up("--nodes", 3)
    writers = [cluster.connect().writer("s")]
    writers[0].put(0, filled(4, 1), declaration(8), seal=False)
    if lets_go_first:
        writers.clear()
    writers[:] = [cluster.connect().writer("s")]
    writers[0].put(0, filled(4, 2), declaration(8), start=(4,))
    assert cluster.connect().reader("s", "g").next()["a"][:].tolist() == [1] * 4 + [2] * 4
