"""`sluice put` mixes no step of two runs, and still fills one with those that it may."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from advice import run_to_continue

from lab import Cluster, Lab, expect, filled, run
from lab.commands import SLUICE, Outcome


def declared(lab: Lab) -> Cluster:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("declare", "s", 0, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
    return cluster


def put(cluster: Cluster, rank: int, value: bytes, name: str, step: int = 0) -> Outcome:
    place = "--participant", rank, "--offset", rank
    return cluster.sluice("put", "s", step, *place, "-", stdin=value, env={"SLUICE_RUN": name})


def is_ready(cluster: Cluster) -> bool:
    return bool(cluster.status()["buffers"][0]["state"] == "ready")


def test_scripts_of_two_jobs_mix_a_step(lab: Lab, trigger: bool) -> None:
    cluster = declared(lab)
    put(cluster, 0, b"A", "first").must()
    put(cluster, 1, b"B", "second" if trigger else "first")
    expect(is_ready(cluster) != trigger, "the step is half of each job")
    put(cluster, 0, b"A", "second").must()
    put(cluster, 1, b"B", "second").must()
    expect(cluster.gives(0, b"AB"), "the second job has repeated all of it")


def test_a_script_may_repeat_its_ranks_side_by_side(lab: Lab) -> None:
    cluster = declared(lab)
    put(cluster, 0, b"A", "first").must()
    with ThreadPoolExecutor() as pool:
        for outcome in pool.map(lambda rank: put(cluster, rank, b"A", "second"), (1, 0)):
            outcome.must()
    expect(cluster.gives(0, b"AA"), cluster.status())


@pytest.mark.parametrize("script_first", [False, True])
def test_a_script_puts_a_rank_for_a_named_program(lab: Lab, script_first: bool) -> None:
    cluster = declared(lab)
    writer = cluster.connect().writer("s", 1, run="model")
    if script_first:
        put(cluster, 0, b"A", "model").must()
    writer.put(0, {"bytes": filled(1)["a"]}, start=(1,))
    if not script_first:
        put(cluster, 0, b"A", run_to_continue(put(cluster, 0, b"A", "").err)).must()
    expect(is_ready(cluster), cluster.status())


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_tasks_of_an_array_mix_a_step(lab: Lab, order: tuple[int, int]) -> None:
    """Each task is a whole copy."""
    cluster = declared(lab)
    put(cluster, 0, b"A", "task 0").must()
    for rank in order:
        expect(put(cluster, rank, b"B", "task 1").code != 0, "the second copy has put a part")
    put(cluster, 1, b"A", "task 0").must()
    expect(cluster.gives(0, b"AA"), cluster.status())


def test_tasks_of_an_array_may_each_fill_a_step(lab: Lab) -> None:
    cluster = declared(lab)
    cluster.sluice("declare", "s", 1, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
    for rank in range(2):
        for step in range(2):
            put(cluster, rank, b"A", f"task {step}", step).must()
    expect(cluster.gives(0, b"AA") and cluster.gives(1, b"AA"), cluster.status())


def test_a_requeued_task_withholds_nothing(lab: Lab) -> None:
    cluster = declared(lab)
    for rank in range(2):
        put(cluster, rank, b"A", "array").must()
        assert put(cluster, rank, b"B", "array").code != 0
    expect(cluster.gives(0, b"AA"), cluster.status())


def test_resubmitted_script_strands_step(lab: Lab) -> None:
    """Its calls are those of a second copy that has begun with rank 1."""
    cluster = declared(lab)
    put(cluster, 0, b"A", "first").must()
    name = run_to_continue(put(cluster, 1, b"A", "second").err)
    put(cluster, 1, b"A", name).must()
    expect(cluster.gives(0, b"AA"), cluster.status())


@pytest.mark.parametrize("name", ["it's $(false)", "a\\b\n'"])
def test_the_advised_command_keeps_a_name_whole(lab: Lab, name: str) -> None:
    cluster = declared(lab)
    put(cluster, 0, b"A", name).must()
    word = put(cluster, 1, b"A", "").err.split("`sluice run --name ")[1].split(" -- COMMAND`")[0]
    script = f'"$0" run --name {word} -- "$0" put s 0 --participant 1 --offset 1 -'
    run("bash", "-c", script, SLUICE, stdin=b"A").must()
    expect(cluster.gives(0, b"AA"), cluster.status())
