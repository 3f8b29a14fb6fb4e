"""Steps that release 0.5.0 left unfinished can be finished, and those that it withheld stay so."""

import pytest
from advice import run_to_continue

from lab import Cluster, Lab, declaration, error_of, expect, filled, wait_until
from lab.commands import Outcome
from lab.releases import program_of

SRUN = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"}


def declare(cluster: Cluster) -> None:
    cluster.sluice("declare", "s", 0, "--bytes", 2, "--participants", 2, "--consumers", 1).must()


def put(cluster: Cluster, rank: int, **variables: str) -> Outcome:
    place = "--participant", rank, "--offset", rank
    return cluster.sluice("put", "s", 0, *place, "-", stdin=b"\1", env=variables)


def put_as_program(cluster: Cluster) -> None:
    cluster.connect().writer("s", 0).put(0, {"bytes": filled(1)["a"]})


@pytest.mark.parametrize("repeats", [False, True])
@pytest.mark.parametrize("launcher", [{}, SRUN], ids=["by hand", "srun"])
@pytest.mark.parametrize("by_script", [False, True])
def test_an_unfinished_step_is_finished(
    lab: Lab, by_script: bool, launcher: dict[str, str], repeats: bool
) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    declare(cluster)
    with pytest.MonkeyPatch.context() as patch:
        for variable, value in launcher.items():
            patch.setenv(variable, value)
        if by_script:
            put(cluster, 0).must()
        else:
            cluster.call(put_as_program)
    cluster.upgrade()

    name = "new"
    if repeats:
        put(cluster, 0, SLUICE_RUN=name).must()
    else:
        name = run_to_continue(put(cluster, 1, SLUICE_RUN=name).err)
    put(cluster, 1, SLUICE_RUN=name).must()
    expect(cluster.gives(0, b"\1\1"), cluster.status())


def test_a_lone_program_resumes(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    declare(cluster)
    cluster.call(put_as_program)
    cluster.upgrade()
    client = cluster.connect()
    writers = [client.writer("s", rank) for rank in range(2)]
    writers[1].put(0, {"bytes": filled(1)["a"]}, start=(1,))
    expect(cluster.gives(0, b"\1\1"), cluster.status())


@pytest.mark.parametrize("repeats", [False, True])
def test_a_step_of_two_runs_still_waits(lab: Lab, repeats: bool) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    declare(cluster)
    for rank in range(2):
        put(cluster, rank, SLURM_JOB_ID=str(rank + 1)).must()
    cluster.upgrade()
    expect(cluster.status()["buffers"][0]["state"] != "ready", cluster.status())
    if repeats:
        for rank in range(2):
            put(cluster, rank, SLUICE_RUN="new").must()
    else:
        cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "/dev/null").must()
    expect(cluster.gives(0, b"\1\1"), cluster.status())


def mix_two_steps(cluster: Cluster) -> None:
    first, second, newcomer = (cluster.connect() for _ in range(3))
    writers = [first.writer("s", 0), second.writer("s", 1)]
    halves = declaration(2, participants=2)
    for step in range(2):
        for rank, writer in enumerate(writers):
            writer.put(step, filled(1, 1 + rank), halves, start=(rank,))
    copy = newcomer.writer("s", 0)
    assert error_of(lambda: copy.put(0, filled(1, 2), halves))
    assert error_of(lambda: writers[0].put(2, filled(1), halves))
    observer = first.observer("s")
    wait_until(lambda: error_of(lambda: observer.open(0)), "the steps to be withheld")


@pytest.mark.parametrize(("rewound_to", "served"), [(None, False), (1, False), (2, True)])
def test_rewind_to_checkpoint_serves_mixed_step(
    lab: Lab, rewound_to: int | None, served: bool
) -> None:
    """Only a rewind past the last withheld step vouches for them."""
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    cluster.call(mix_two_steps)
    cluster.upgrade()
    client = cluster.connect()
    if rewound_to:
        client.rewind("s", rewound_to)
    error = error_of(client.reader("s", "g").next)
    expect(error is None if served else "two copies" in str(error), error)
