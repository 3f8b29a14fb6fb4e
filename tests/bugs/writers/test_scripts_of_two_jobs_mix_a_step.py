"""`sluice put` mixes no step of two batch jobs, and still fills one with those that it may."""

import pytest

from lab import Cluster, Lab, expect, filled, open_bug
from lab.commands import Outcome


def declared(lab: Lab) -> Cluster:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("declare", "s", 0, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
    return cluster


def try_put(cluster: Cluster, rank: int, value: bytes, **variables: object) -> Outcome:
    with pytest.MonkeyPatch.context() as patch:
        for name, setting in variables.items():
            patch.setenv(name, str(setting))
        place = "--participant", rank, "--offset", rank
        return cluster.sluice("put", "s", 0, *place, "-", stdin=value)


def put(cluster: Cluster, rank: int, value: bytes, **variables: object) -> None:
    try_put(cluster, rank, value, **variables).must()


def is_ready(cluster: Cluster) -> bool:
    return bool(cluster.status()["buffers"][0]["state"] == "ready")


@pytest.mark.parametrize("job", ["SLURM_JOB_ID", "PBS_JOBID"])
def test_scripts_of_two_jobs_mix_a_step(lab: Lab, trigger: bool, job: str) -> None:
    cluster = declared(lab)
    put(cluster, 0, b"A", **{job: 1})
    put(cluster, 1, b"B", **{job: 2 if trigger else 1})
    expect(is_ready(cluster) != trigger, "the step is half of each job")
    put(cluster, 0, b"A", **{job: 2})
    expect(cluster.gives(0, b"AB"), "the second job has repeated all of it")


@pytest.mark.parametrize(
    "parts",
    [
        [{"SLURM_JOB_ID": 7, "SLURM_STEP_ID": step} for step in range(2)],
        [{"SLURM_JOB_ID": job, "SLURM_ARRAY_JOB_ID": 7} for job in (7, 8)],
        [{"PBS_JOBID": f"7[{index}].pbs"} for index in range(2)],
        [{"SLURM_JOB_ID": job, "SLUICE_RUN": "a"} for job in (7, 8)],
        [{"SLURM_JOB_ID": 7}, {}],
    ],
)
def test_scripts_of_one_model_fill_a_step(lab: Lab, parts: list[dict[str, object]]) -> None:
    cluster = declared(lab)
    for rank, variables in enumerate(parts):
        put(cluster, rank, b"A", **variables)
    expect(is_ready(cluster), cluster.status())


@pytest.mark.parametrize("script_first", [False, True])
def test_a_script_puts_a_rank_for_a_named_program(lab: Lab, script_first: bool) -> None:
    cluster = declared(lab)
    writer = cluster.connect().writer("s", 1, run="model")
    if script_first:
        put(cluster, 0, b"A", SLURM_JOB_ID=7)
    writer.put(0, {"bytes": filled(1)["a"]}, start=(1,))
    if not script_first:
        put(cluster, 0, b"A", SLURM_JOB_ID=7)
    expect(is_ready(cluster), cluster.status())


def task(index: int) -> dict[str, int]:
    return {"SLURM_JOB_ID": 7 + index, "SLURM_ARRAY_JOB_ID": 7, "SLURM_ARRAY_TASK_ID": index}


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_tasks_of_an_array_mix_a_step(lab: Lab, trigger: bool, order: tuple[int, int]) -> None:
    """Each task is a whole copy."""
    cluster = declared(lab)
    for rank in range(1 if trigger else 2):
        put(cluster, rank, b"A", **task(0))
    for rank in order:
        try_put(cluster, rank, b"B", **task(1))
    got = cluster.get(0)
    expect("two copies" in got.err if trigger else got.out == b"AA", got)


def test_a_requeued_task_withholds_nothing(lab: Lab) -> None:
    cluster = declared(lab)
    for rank in range(2):
        put(cluster, rank, b"A", **task(rank))
        assert try_put(cluster, rank, b"B", **task(rank)).code != 0
    expect(cluster.gives(0, b"AA"), cluster.status())


@open_bug("resubmitted_script_strands_step")
def test_resubmitted_script_strands_step(lab: Lab, trigger: bool) -> None:
    """Its calls are those of a second copy that has begun with rank 1."""
    cluster = declared(lab)
    put(cluster, 0, b"A", SLURM_JOB_ID=1)
    put(cluster, 1, b"A", SLURM_JOB_ID=2 if trigger else 1)
    expect(is_ready(cluster), "the step does not open")


def test_a_resubmitted_script_may_take_the_first_jobs_name(lab: Lab) -> None:
    cluster = declared(lab)
    put(cluster, 0, b"A", SLURM_JOB_ID=1)
    put(cluster, 1, b"A", SLURM_JOB_ID=2)
    put(cluster, 1, b"A", SLURM_JOB_ID=3, SLUICE_RUN="script of job 1")
    expect(cluster.gives(0, b"AA"), cluster.status())
