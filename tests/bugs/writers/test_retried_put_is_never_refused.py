"""A put that waits for a repeat is refused in the end, however it is made."""

import time
from pathlib import Path

import pytest
from advice import run_to_continue

from lab import Lab, declaration, error_of, expect, filled
from lab.commands import Outcome
from sluice.errors import NotYetError

SECONDS = 30
TRY_AGAIN = 75


@pytest.mark.parametrize("by_script", [False, True])
def test_retried_put_is_never_refused(lab: Lab, trigger: bool, by_script: bool) -> None:
    """Each try is shorter than the wait."""
    cluster = lab.up("--nodes", 3)
    cluster.sluice("declare", "s", 0, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
    half = {"bytes": filled(1)["a"]}
    cluster.connect().writer("s", 0, run="old").put(0, half)
    writer, wait = cluster.connect().writer("s", 1, run="new"), 1 if trigger else SECONDS

    def answer() -> object:
        if by_script:
            place = "--participant", 1, "--offset", 1, "--run", "new", "--wait", wait
            put = cluster.sluice("put", "s", 0, *place, "-", stdin=b"\1")
            return None if put.code == TRY_AGAIN else put.err
        error = error_of(lambda: writer.put(0, half, start=(1,), timeout=wait))
        return None if isinstance(error, NotYetError) else error

    end = time.monotonic() + SECONDS
    while (refusal := answer()) is None:
        expect(time.monotonic() < end, "the put is only ever told to call again")
    cluster.connect().writer("s", 1, run=run_to_continue(refusal)).put(0, half, start=(1,))
    expect(cluster.gives(0, b"\1\1"), cluster.status())


@pytest.mark.parametrize("repeated", [False, True])
def test_repeat_that_seals_is_never_refused(lab: Lab, repeated: bool) -> None:
    """The old run ended between rank 1's put and its seal, as a put of a file can."""
    cluster = lab.up("--nodes", 3)
    halves = declaration(2, participants=2, fill_timeout=1)
    for rank in range(2):
        old = cluster.connect().writer("s", rank, run="old")
        old.put(0, filled(1), halves, start=(rank,), seal=rank == 0)
    writer = cluster.connect().writer("s", 1, run="new")
    writer.put(0, filled(1), halves, start=(1,), seal=False)
    seal = writer.start_put(0, filled(1), halves, start=(1,), timeout=SECONDS)
    if repeated:
        cluster.connect().writer("s", 0, run="new").put(0, filled(1), halves)
    error = error_of(seal.wait)
    expect(not isinstance(error, NotYetError), "the seal waited for its whole timeout")
    expect(error is None if repeated else run_to_continue(error) == "old", error)


def test_resubmitted_scripts_trade_names(lab: Lab, trigger: bool) -> None:
    """Each launch goes on from each rank's last put, and rank 0 is a step ahead."""
    cluster = lab.up("--nodes", 3)
    Path("half").write_bytes(b"\1")

    def put(step: int, rank: int, name: str) -> Outcome:
        size = "--bytes", 2, "--participants", 2, "--consumers", 1
        cluster.sluice("declare", "s", step, *size).must()
        place = "--participant", rank, "--offset", rank, "--run", name
        return cluster.sluice("put", "s", step, *place, "half")

    put(0, 0, "first").must()
    ahead = trigger and put(1, 0, "second").code == 0
    name = run_to_continue(put(0, 1, "second").err)
    put(0, 1, name).must()
    if not ahead:
        put(1, 0, name).must()
    last = put(1, 1, name)
    expect(last.code == 0, f"the name that the refusal gave is refused too: {last.err}")

    put(2, 0, "third").must()
    expect(put(2, 1, name).code != 0, "that name adds to the step of a run that it does not name")
