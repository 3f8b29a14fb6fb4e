"""A stage that reads, puts and then releases loses nothing if it is launched again."""

import sys
from pathlib import Path

import numpy as np
import pytest
from advice import run_to_continue

import sluice
from lab import Cluster, Lab, Outcome, declaration, error_of, expect, filled, run
from lab.adios import ENVIRONMENT, PREFIX
from lab.commands import SLUICE

STAGE = """
import os, sys, time, sluice

rank, crashes = int(os.environ["OMPI_COMM_WORLD_RANK"]), "crash" in sys.argv
client = sluice.connect()
layout = sluice.Declaration([sluice.Array("a", "float64", 2)], participants=2, consumers={"g": 1})
with client.writer("out", rank) as writer:
    for step in client.reader("in", "stage", rank):
        if crashes and rank == 1:
            while not os.path.exists("released"):
                time.sleep(0.01)
            os._exit(1)
        writer.put(step.number, {"a": 2 * step["a"][rank : rank + 1]}, layout, start=[rank])
        step.release()
        open("released", "w").close()
"""


@pytest.mark.parametrize("told", [False, True])
def test_relaunched_stage_strands_sealed_step(lab: Lab, told: bool) -> None:
    """A launch under a new name fails, and the name that it is given lets the step be read."""
    mpiexec = PREFIX / "bin/mpiexec"
    if not mpiexec.exists():
        pytest.skip("there is no mpiexec")
    cluster = lab.up()
    client = cluster.connect()
    Path("stage.py").write_text(STAGE)
    stage = [mpiexec, "--oversubscribe", "--bind-to", "none", "-n", 2, sys.executable, "stage.py"]
    layout = sluice.Declaration([sluice.Array("a", "float64", 2)], consumers={"stage": 2})

    def launch(naming: list[str], *words: str) -> Outcome:
        return run(SLUICE, "run", *naming, "--", *stage, *words, env=ENVIRONMENT)

    naming = [] if told else ["--name", "one"]
    with client.writer("in") as model:
        model.put(0, {"a": np.array([1.0, 2.0])}, layout)
        assert launch(naming, "crash").code != 0
    if told:
        second = launch([])
        expect(second.code != 0, second)
        naming = ["--name", run_to_continue(second.err)]
    launch(naming).must()
    assert cluster.steps("in") == []
    read = [step.keep()["a"][:].tolist() for step in client.reader("out", "g")]
    expect(read == [[2, 4]], read)


@pytest.mark.parametrize("goes_on_first", [False, True])
@pytest.mark.parametrize("way", ["put", "waiting put", "close", "operator"])
@pytest.mark.parametrize("differs", [False, True])
def test_only_an_operator_accepts_a_dead_runs_part(
    lab: Lab, way: str, goes_on_first: bool, differs: bool
) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    halves = declaration(
        2, participants=2, fill_timeout=0.2, queue_limit=1 if way == "waiting put" else 2
    )
    old = client.writer("s", 0, run="old")
    old.put(0, filled(1, 1), halves)
    old.detach()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    new = [client.writer("s", rank, run="new") for rank in range(2)]

    def go_on() -> None:
        if differs:
            assert error_of(lambda: new[0].put(0, filled(1, 2), halves))
        if way == "close":
            new[0].close()
        elif way != "operator":
            run_to_continue(error_of(lambda: new[0].put(1, filled(1), halves)))

    if goes_on_first:
        go_on()
    new[1].put(0, filled(1, 1), halves, start=(1,))
    if not goes_on_first:
        go_on()
    if way == "operator":
        assert cluster.status()["buffers"][0]["state"] != "ready"
        cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "/dev/null").must()
    opens = cluster.status()["buffers"][0]["state"] == "ready"
    expect(opens == (way == "operator"), cluster.status())


def relaunch(lab: Lab) -> tuple[Cluster, sluice.Client, sluice.Writer]:
    """Gives the new rank 0, whose part of step 0 is the old one's. That has released its input."""
    cluster = lab.up("--nodes", 3)
    old, new = cluster.connect(), cluster.connect()
    cluster.put(0, b"x", stream="in")
    halves, crashed = declaration(2, participants=2, fill_timeout=0.2), old.writer("s", run="old")
    crashed.put(0, filled(1), halves)
    old.reader("in", "consumers").next().release()
    crashed.detach()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    writer = new.writer("s", run="new")
    with cluster.connect().writer("s", 1, run="new") as other:
        other.put(0, filled(1), halves, start=(1,))
    return cluster, new, writer


@pytest.mark.parametrize("end", ["close", "any_of", "detach", "failed put", "unread"])
def test_no_end_of_a_writer_adopts(lab: Lab, end: str) -> None:
    cluster, client, writer = relaunch(lab)
    reader = client.reader("in", "consumers")
    cluster.sluice("close", "in").must()
    if end != "unread":
        assert not (list(client.any_of([reader])) if end == "any_of" else list(reader))
    if end == "failed put":
        assert error_of(lambda: writer.put(0, filled(1, 2), declaration(3, participants=2)))
    error = error_of(writer.detach if end == "detach" else writer.close)
    expect(isinstance(error, sluice.errors.ConflictError) == (end != "detach"), error)
    opens = cluster.status()["buffers"][0]["state"] == "ready"
    expect(not opens, cluster.status())
    cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "/dev/null").must()
    assert cluster.status()["buffers"][0]["state"] == "ready"


def test_relaunched_stage_awaits_own_output(lab: Lab) -> None:
    """Rank 0 has put its part, and gets its next input only once the step is read."""
    cluster = lab.up("--nodes", 3)
    halves = declaration(2, participants=2, fill_timeout=0.2)
    with cluster.connect().writer("s", 0, run="old") as crashed:
        crashed.put(0, filled(1), halves)
    lab.rank("writer = client.writer('s', 0, run='new'); print(); input()")

    def put(name: str) -> None:
        writer = cluster.connect().writer("s", 1, run=name)
        writer.put(0, filled(1), halves, start=(1,), timeout=None)

    put(run_to_continue(error_of(lambda: put("new"))))
    expect(cluster.status()["buffers"][0]["state"] == "ready", "the step does not open")


@pytest.mark.parametrize("last", [0, 1])
def test_only_the_close_that_strands_a_step_fails(lab: Lab, last: int) -> None:
    cluster = lab.up("--nodes", 3)
    halves = declaration(2, participants=2, fill_timeout=0.2)
    with cluster.connect().writer("s", 0, run="old") as old:
        old.put(0, filled(1), halves)
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    new = [cluster.connect().writer("s", rank, run="new") for rank in range(2)]
    new[1].put(0, filled(1), halves, start=(1,))
    new[1 - last].close()
    expect(isinstance(error_of(new[last].close), sluice.errors.ConflictError), "nobody is told")


def test_a_rank_may_close_before_another_repeats(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    halves = declaration(2, participants=2, fill_timeout=0.2)
    with cluster.connect().writer("s", 0, run="old") as old:
        old.put(0, filled(1), halves)
    new = [cluster.connect().writer("s", rank, run="new") for rank in range(2)]
    for rank in (1, 0):
        new[rank].put(0, filled(1), halves, start=(rank,))
        new[rank].close()
    assert cluster.status()["buffers"][0]["state"] == "ready"
