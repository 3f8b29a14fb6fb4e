"""Two live copies of a model use one stream name, or one copy is started or restarted in parts."""

import subprocess
from collections.abc import Callable
from functools import partial

import numpy as np
import pytest

import sluice
from lab import Cluster, Lab, error_of, expect, refusal_of

Environment = dict[str, object]

LAYOUT = sluice.Declaration(
    [sluice.Array("sst", "float64", (8,))], participants=2, consumers={"analysis": 1}
)


def srun(step: int, tasks: int) -> Environment:
    return {"SLURM_JOB_ID": 7, "SLURM_STEP_ID": step, "SLURM_STEP_NUM_TASKS": tasks}


# The variables of a member's processes, where those tell the members apart.
NAMED: dict[str, Callable[[int], Environment]] = {
    "variable": lambda member: {"SLUICE_RUN": f"member {member}", **srun(0, 4)},
    "steps of one job": lambda member: srun(member, 2),
    "jobs": lambda member: {"SLURM_JOB_ID": member},
    "open mpi": lambda member: {
        "PMIX_NAMESPACE": f"prterun-c1-{member}@1",
        "OMPI_COMM_WORLD_SIZE": 2,
        **srun(0, 1),
    },
    "flux": lambda member: {"FLUX_JOB_ID": f"ƒ{member}", "FLUX_JOB_SIZE": 2, **srun(0, 1)},
    "pals": lambda member: {"PBS_JOBID": "7.pbs", "PALS_APID": member},
    "pbs": lambda member: {"PBS_JOBID": f"{member}.pbs", "PMI_SIZE": 2},
}
UNNAMED: dict[str, Callable[[int], Environment]] = {
    "by hand": lambda _: {},
    "one launch for both": lambda _: srun(0, 4),
}

# "o12" opens rank 2 of member 1, counting from 1, and "p12" puts it.
ORDERS = [
    "o11 o12 o21 o22 p11 p22 p12 p21",
    "o11 o22 o12 o21 p21 p12 p11 p22",
    "o11 o12 p11 o22 p22 o21 p12 p21",
    "o11 o12 p11 o21 o22 p12 p22 p21",
]
LATE_OPENS = "o11 p11 o22 p22 o12 p12 o21 p21"


def writer_in(cluster: Cluster, environment: Environment, rank: int) -> sluice.Writer:
    with pytest.MonkeyPatch.context() as patch:
        for name, value in environment.items():
            patch.setenv(name, str(value))
        return cluster.connect().writer("ocean", rank)


def put(writer: sluice.Writer, rank: int, value: float, timeout: float = 30) -> None:
    writer.put(0, {"sst": np.full(4, float(value))}, LAYOUT, start=(4 * rank,), timeout=timeout)


def values_of(cluster: Cluster) -> set[float]:
    reader = cluster.connect().reader("ocean", "analysis", timeout=1)
    values: set[float] = set()
    error = refusal_of(lambda: values.update(reader.open(0)["sst"][:]))
    assert isinstance(error, sluice.errors.NotYetError | sluice.errors.IncompleteError | None)
    return values


@pytest.mark.parametrize(
    ("launcher", "order"),
    [(launcher, order) for launcher in (*UNNAMED, "variable") for order in ORDERS]
    + [(launcher, LATE_OPENS) for launcher in NAMED],
)
def test_two_members_mix_in_one_step(lab: Lab, launcher: str, order: str) -> None:
    cluster = lab.up()
    writers: dict[str, sluice.Writer] = {}
    errors = []
    for call in order.split():
        member, rank = int(call[1]), int(call[2]) - 1
        if call[0] == "o":
            writers[call[1:]] = writer_in(cluster, (NAMED | UNNAMED)[launcher](member), rank)
            continue
        if error := refusal_of(partial(put, writers[call[1:]], rank, member, timeout=1)):
            errors.append(str(error))
    expect(len(values_of(cluster)) < 2, errors)
    expect(any("process " in error for error in errors), errors)


RANK = """
    layout = sluice.Declaration(
        [sluice.Array("sst", "float64", (8,))], participants=2, consumers={{"analysis": 1}}
    )
    writer = client.writer("ocean", {rank})
    print("open")
    input()
    writer.put(0, {{"sst": np.full(4, 1.0)}}, layout, start=(4 * {rank},))
    print("put")
    input()
"""


def start_rank(lab: Lab, environment: Environment, rank: int) -> subprocess.Popen[bytes]:
    variables = [f"{name}={value}" for name, value in environment.items()]
    return lab.rank(RANK.format(rank=rank), "env", *variables)


def let_put(rank: subprocess.Popen[bytes]) -> None:
    assert rank.stdin
    assert rank.stdout
    rank.stdin.write(b"\n")
    rank.stdin.flush()
    rank.stdout.readline()


@pytest.mark.parametrize("launcher", ["by hand", "steps of one job"])
def test_a_fence_does_not_make_the_first_member_look_dead(lab: Lab, launcher: str) -> None:
    cluster = lab.up()
    environment = (NAMED | UNNAMED)[launcher]
    first = [start_rank(lab, environment(1), rank) for rank in range(2)]
    let_put(first[0])
    second = writer_in(cluster, environment(2), 1)
    let_put(first[1])
    assert first[1].wait() == 1, "it is fenced"
    first[0].kill()  # As MPI would.
    refusal = error_of(lambda: put(second, 1, 2))
    expect(isinstance(refusal, sluice.errors.ConflictError), refusal)
    expect(f"process {first[1].pid} " in str(refusal), refusal)
    expect(not values_of(cluster), "the step is complete")


def test_a_second_member_that_is_restarted_still_waits_for_the_first(lab: Lab) -> None:
    cluster = lab.up()
    first = [start_rank(lab, {}, rank) for rank in range(2)]
    let_put(first[0])
    second = start_rank(lab, {}, 1)
    again = writer_in(cluster, {}, 1)
    second.kill()
    refusal = error_of(lambda: put(again, 1, 2, timeout=8))
    expect(isinstance(refusal, sluice.errors.NotYetError), values_of(cluster))
    let_put(first[1])
    assert first[1].wait() == 1, "it is fenced"
    refusal = error_of(lambda: put(again, 1, 2))
    expect(isinstance(refusal, sluice.errors.ConflictError), refusal)
    expect(not values_of(cluster), "the step is complete")


def test_a_rank_that_is_restarted_many_times_finishes_its_step(lab: Lab) -> None:
    cluster = lab.up()
    let_put(start_rank(lab, {}, 0))
    earlier = [start_rank(lab, {}, 1) for _ in range(4)]
    last = writer_in(cluster, {}, 1)
    for process in earlier:
        process.kill()
    put(last, 1, 1)
    expect(values_of(cluster) == {1}, cluster.status())


def test_a_client_that_takes_its_rank_back_does_not_wait_for_itself(lab: Lab) -> None:
    cluster = lab.up()
    client = cluster.connect()
    writers = [client.writer("ocean", rank) for rank in range(2)]
    put(writers[0], 0, 1)
    writer_in(cluster, {}, 1).detach()
    put(client.writer("ocean", 1), 1, 1, timeout=10)
    expect(values_of(cluster) == {1}, cluster.status())


@pytest.mark.parametrize(
    ("first", "again", "restarted"),
    [
        ({}, {}, [1]),
        (srun(0, 2), srun(1, 1), [1]),
        (srun(0, 2), srun(1, 2), [0, 1]),
        ({"SLUICE_RUN": "a"}, {"SLUICE_RUN": "a"}, [1]),
        ({"SLUICE_RUN": "a"}, {"SLUICE_RUN": "b"}, [0, 1]),
    ],
)
def test_a_restarted_rank_finishes_its_step(
    lab: Lab, first: Environment, again: Environment, restarted: list[int]
) -> None:
    cluster = lab.up()
    ranks = [start_rank(lab, first, rank) for rank in range(2)]
    let_put(ranks[0])
    for rank in restarted:
        ranks[rank].kill()
    for rank, writer in {rank: writer_in(cluster, again, rank) for rank in restarted}.items():
        put(writer, rank, 1, timeout=20)
    expect(values_of(cluster) == {1}, cluster.status())


@pytest.mark.parametrize(
    "parts",
    [
        (srun(0, 1), srun(1, 1)),
        [{"SLURM_JOB_ID": job, "SLURM_ARRAY_JOB_ID": 7} for job in (7, 8)],
        ({"SLURM_JOB_ID": 7, "PMI_SIZE": 2}, srun(3, 1) | {"PMI_SIZE": 2}),
        [srun(step, 64) | {"SLUICE_RUN": "a"} for step in range(2)],
    ],
)
def test_one_model_may_be_launched_in_parts(lab: Lab, parts: list[Environment]) -> None:
    cluster = lab.up()
    writers = [writer_in(cluster, part, rank) for rank, part in enumerate(parts)]
    for rank, writer in enumerate(writers):
        put(writer, rank, 1, timeout=5)
    expect(values_of(cluster) == {1}, cluster.status())


def test_two_scripts_mix_in_one_step(lab: Lab) -> None:
    """The second may finish the step only once the first is overdue, by repeating its put."""
    cluster = lab.up()
    shape = "--bytes", 2, "--participants", 2, "--consumers", 1, "--fill-timeout", "5s"
    cluster.sluice("declare", "s", 0, *shape).must()

    def script(run: str, rank: int) -> int:
        place = "--participant", rank, "--offset", rank, "--run", run
        return cluster.sluice("put", "s", 0, *place, "-", stdin=b"x").code

    assert script("a", 0) == 0
    expect(script("b", 1) == 1, "the step has taken a second run")
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    expect(script("b", 1) == 0, "a restarted script is refused")
    expect(cluster.status()["buffers"][0]["state"] != "ready", "the step has two runs")
    expect(script("b", 0) == 0 and cluster.gives(0, b"xx"), "it cannot finish its step")
