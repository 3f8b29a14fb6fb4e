"""Two live copies of a model use one stream name, or one copy is started or restarted in parts."""

from collections.abc import Callable
from typing import TypeAlias

import numpy as np
import pytest

import sluice
from lab import SLUICE, Cluster, Lab, expect, refusal_of

Launcher: TypeAlias = list[object]  # The words before a rank's command.

LAYOUT = sluice.Declaration(
    [sluice.Array("sst", "float64", (8,))], participants=2, consumers={"analysis": 1}
)
NEEDS_A_NAME = "`sluice run -- COMMAND`"


def named(name: object) -> Launcher:
    return [SLUICE, "run", "--name", name, "--"]


def srun(step: int, tasks: int = 2) -> Launcher:
    return ["env", "SLURM_JOB_ID=7", f"SLURM_STEP_ID={step}", f"SLURM_STEP_NUM_TASKS={tasks}"]


# How each member's ranks are started. A launcher's own variables are no name.
MEMBERS: dict[str, Callable[[int], Launcher]] = {
    "named": named,
    "by hand": lambda _: [],
    "steps of one job": srun,
    "open mpi": lambda member: ["env", f"PMIX_NAMESPACE={member}", "OMPI_COMM_WORLD_SIZE=2"],
    "flux": lambda member: ["env", f"FLUX_JOB_ID={member}", "FLUX_JOB_SIZE=2"],
    "pals": lambda member: ["env", "PBS_JOBID=7.pbs", f"PALS_APID={member}"],
    "pbs": lambda member: ["env", f"PBS_JOBID={member}.pbs", "PMI_SIZE=2"],
}

# "o12" opens rank 2 of member 1, counting from 1, and "p12" puts it.
ORDERS = [
    "o11 o12 o21 o22 p11 p22 p12 p21",
    "o11 o22 o12 o21 p21 p12 p11 p22",
    "o11 o12 p11 o22 p22 o21 p12 p21",
    "o11 o12 p11 o21 o22 p12 p22 p21",
]
LATE_OPENS = "o11 p11 o22 p22 o12 p12 o21 p21"

RANK = """
    layout = sluice.Declaration(
        [sluice.Array("sst", "float64", (8,))], participants=2, consumers={{"analysis": 1}}
    )
    writer = client.writer("ocean", {rank})
    print("open")
    for value in sys.stdin:
        try:
            writer.put(0, {{"sst": np.full(4, float(value))}}, layout, start=(4 * {rank},))
            print()
        except sluice.SluiceError as error:
            print(type(error).__name__, error)
"""


class Rank:
    """A process that has opened its writer."""

    def __init__(self, lab: Lab, launcher: Launcher, rank: int) -> None:
        self.process = lab.rank(RANK.format(rank=rank), *launcher)

    def begin_put(self, value: int) -> None:
        self.process.stdin.write(b"%d\n" % value)
        self.process.stdin.flush()

    def refusal(self) -> str:
        """Empty if the put has succeeded."""
        line = self.process.stdout.readline()
        assert line, "the rank has died"
        return line.decode().strip()

    def put(self, value: int) -> str:
        self.begin_put(value)
        return self.refusal()


def values_of(cluster: Cluster) -> set[float]:
    reader = cluster.connect().reader("ocean", "analysis", timeout=1)
    values: set[float] = set()
    error = refusal_of(lambda: values.update(reader.open(0)["sst"][:]))
    assert isinstance(error, sluice.errors.NotYetError | sluice.errors.IncompleteError | None)
    return values


@pytest.mark.parametrize(
    ("launcher", "order"),
    [(launcher, order) for launcher in ("named", "by hand") for order in ORDERS]
    + [(launcher, LATE_OPENS) for launcher in MEMBERS],
)
def test_two_members_mix_in_one_step(lab: Lab, launcher: str, order: str) -> None:
    cluster = lab.up()
    ranks: dict[str, Rank] = {}
    refusals = ""
    for call in order.split():
        member, rank = int(call[1]), int(call[2]) - 1
        if call[0] == "o":
            ranks[call[1:]] = Rank(lab, MEMBERS[launcher](member), rank)
        else:
            refusals += ranks[call[1:]].put(member)
    expect(len(values_of(cluster)) < 2, refusals)
    expect(refusals, "neither member is told")
    expect((NEEDS_A_NAME in refusals) == (launcher != "named"), refusals)


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_fence_does_not_hand_the_step_to_the_second_member(lab: Lab, restarts: int) -> None:
    cluster = lab.up()
    first = [Rank(lab, named("first"), rank) for rank in range(2)]
    assert not first[0].put(1)
    *earlier, second = (Rank(lab, named("second"), 1) for _ in range(1 + restarts))
    assert "FencedError" in first[1].put(1)
    for rank in (*first, *earlier):
        rank.process.kill()  # As MPI would.
    refusal = second.put(2)
    expect("ConflictError" in refusal and "--name 'first' --" in refusal, refusal)
    expect(not values_of(cluster), "the step is complete")


def test_a_rank_that_is_restarted_many_times_finishes_its_step(lab: Lab) -> None:
    cluster = lab.up()
    assert not Rank(lab, named("a"), 0).put(1)
    *earlier, last = (Rank(lab, named("a"), 1) for _ in range(5))
    for rank in earlier:
        rank.process.kill()
    expect(not last.put(1) and values_of(cluster) == {1}, cluster.status())


def test_a_client_that_takes_its_rank_back_does_not_wait_for_itself(lab: Lab) -> None:
    cluster = lab.up()
    client, half = cluster.connect(), {"sst": np.ones(4)}
    writers = [client.writer("ocean", rank) for rank in range(2)]
    writers[0].put(0, half, LAYOUT, start=(0,))
    cluster.connect().writer("ocean", 1).detach()
    client.writer("ocean", 1).put(0, half, LAYOUT, start=(4,), timeout=10)
    expect(values_of(cluster) == {1}, cluster.status())


@pytest.mark.parametrize(("name", "restarted"), [("a", [1]), ("a", [0, 1]), ("b", [0, 1])])
def test_a_restarted_rank_finishes_its_step(lab: Lab, name: str, restarted: list[int]) -> None:
    cluster = lab.up()
    ranks = [Rank(lab, named("a"), rank) for rank in range(2)]
    assert not ranks[0].put(1)
    for rank in restarted:
        ranks[rank].process.kill()
    again = [Rank(lab, named(name), rank) for rank in restarted]
    for process in reversed(again):
        process.begin_put(1)
    refusals = [process.refusal() for process in again]
    expect(not any(refusals) and values_of(cluster) == {1}, refusals)


@pytest.mark.parametrize("launcher", [[], srun(1, 1)])
def test_a_rank_that_is_restarted_without_its_name_is_told(lab: Lab, launcher: Launcher) -> None:
    cluster = lab.up()
    assert not Rank(lab, named("a"), 0).put(1)
    refusal = Rank(lab, launcher, 1).put(1)
    expect("sluice run" in refusal and not values_of(cluster), refusal)
    expect(not Rank(lab, named("a"), 1).put(1) and values_of(cluster) == {1}, cluster.status())


@pytest.mark.parametrize("name", [named("a"), []])
def test_one_model_may_be_launched_in_parts(lab: Lab, name: Launcher) -> None:
    cluster = lab.up()
    ranks = [Rank(lab, [*name, *srun(rank, 1)], rank) for rank in range(2)]
    refusals = "".join(rank.put(1) for rank in ranks)
    if name:
        expect(not refusals and values_of(cluster) == {1}, refusals)
    else:
        expect(NEEDS_A_NAME in refusals and not values_of(cluster), refusals)


def test_two_scripts_mix_in_one_step(lab: Lab) -> None:
    """The second may finish the step only by repeating the first one's put."""
    cluster = lab.up()
    shape = "--bytes", 2, "--participants", 2, "--consumers", 1, "--fill-timeout", "5s"
    cluster.sluice("declare", "s", 0, *shape).must()

    def script(run: str, rank: int) -> int:
        place = "--participant", rank, "--offset", rank, "--run", run
        return cluster.sluice("put", "s", 0, *place, "-", stdin=b"x").code

    assert script("a", 0) == 0
    expect(script("b", 1) == 1, "the step has taken a second run")
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    expect(script("b", 1) == 1, "an overdue step has taken a second run")
    expect(cluster.status()["buffers"][0]["state"] != "ready", "the step has two runs")
    expect(script("b", 0) == script("b", 1) == 0, "a restarted script is refused")
    expect(cluster.gives(0, b"xx"), "it cannot finish its step")
