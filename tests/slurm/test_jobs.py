"""The manual's job scripts, as written, on a private Slurm with six pretend hosts."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import EXAMPLES, run
from private_site import (  # noqa: F401
    AWAIT_GO,
    Site,
    await_that,
    example,
    running_site,
    use_ssh,
    write_script,
)


@pytest.fixture(scope="session")
def expected(tmp_path_factory: pytest.TempPathFactory) -> Callable[[], dict[str, Any]]:
    """The results of a local run, which is made when a test first asks."""
    folder = tmp_path_factory.mktemp("local")

    def results() -> dict[str, Any]:
        if not (folder / "tidewater.npz").exists():
            run("env", f"PYTHON={sys.executable}", EXAMPLES / "tidewater/run.sh", folder)
        return dict(np.load(folder / "tidewater.npz"))

    return results


def test_the_example_job_outlives_a_staging_host(site: Site, expected: Callable[[], Any]) -> None:
    job = site.submit("examples/slurm/job.sh")
    status = site.await_a_step(f"tidewater-{job}.0/staging")
    assert status["failure_domain"] == "host"
    (leader,) = (node["host"] for node in status["nodes"] if node["leader"])
    site.lose(leader)
    Path("go").touch()
    assert site.outcome(job) == "COMPLETED"
    np.testing.assert_equal(dict(np.load(f"tidewater-{job}.0/tidewater.npz")), expected())
    assert site.leftovers(lost=leader) == []


def test_it_starts_afresh_when_it_is_requeued(site: Site, expected: Callable[[], Any]) -> None:
    job = site.submit("examples/slurm/job.sh")
    site.await_a_step(f"tidewater-{job}.0/staging")
    site.lose("host3")
    site.requeue(job)
    assert site.leftovers(lost="host3") == []
    site.resume(job)
    Path("go").touch()
    assert site.outcome(job) == "COMPLETED"
    np.testing.assert_equal(dict(np.load(f"tidewater-{job}.1/tidewater.npz")), expected())


def test_it_leaves_nothing_when_it_is_cancelled(site: Site) -> None:
    job = site.submit("examples/slurm/job.sh", "--flash", "1G", "--flash-dir", "nvme")
    site.await_a_step(f"tidewater-{job}.0/staging")
    assert len(site.leftovers()) == 8
    site.run("scancel", job)
    assert site.outcome(job) == "CANCELLED"
    assert site.leftovers() == []


def write_model_and_analysis() -> None:
    write_script(
        "model",
        'sluice declare ocean 0 --bytes "$SLURM_NTASKS" --participants "$SLURM_NTASKS" '
        '--consumers "$SLURM_NTASKS"\n'
        'printf $SLURM_PROCID | sluice put ocean 0 - --{participant,offset}="$SLURM_PROCID"',
    )
    write_script(
        "analysis",
        f"{AWAIT_GO}\n"
        'sluice get ocean 0 --consumer "$SLURM_PROCID" -o "got-$SLURM_PROCID"\n'
        'sluice release ocean 0 --consumer "$SLURM_PROCID"',
    )


@pytest.mark.parametrize("cancel", [False, True])
def test_the_recipe_that_shares_hosts_with_the_model(site: Site, cancel: bool) -> None:
    write_model_and_analysis()
    job = site.submit("--nodes=4", "--ntasks=8", write_script("job", example("slurm.md")))
    site.await_a_step("staging")
    if cancel:
        site.run("scancel", job)
        assert site.outcome(job) == "CANCELLED"
    else:
        Path("go").touch()
        assert site.outcome(job) == "COMPLETED"
        assert [file.read_text() for file in Path().glob("got-*")] == ["01234567"] * 8
    assert site.leftovers() == []


def test_the_recipe_starts_afresh_when_it_is_requeued(site: Site) -> None:
    write_model_and_analysis()
    job = site.submit("--nodes=4", "--ntasks=8", write_script("job", example("slurm.md")))
    site.await_a_step("staging")
    site.requeue(job)
    site.resume(job)
    Path("go").touch()
    assert site.outcome(job) == "COMPLETED"
    assert [file.read_text() for file in Path().glob("got-*")] == ["01234567"] * 8


def test_a_job_of_a_chain_refuses_to_go_on_when_it_is_requeued(site: Site) -> None:
    write_model_and_analysis()
    job = site.submit("--nodes=4", "--ntasks=4", write_script("job", example("slurm.md", 1)))
    site.await_a_step(f"run-{job}.0/staging")
    site.requeue(job)
    site.resume(job)
    assert site.outcome(job) == "FAILED"
    assert "Another job has gone on from here" in Path(f"slurm-{job}.out").read_text()
    assert site.leftovers() == []


@pytest.mark.parametrize("mpi", ["openmpi", "mpich"])
def test_the_script_for_mpiexec(site: Site, monkeypatch: pytest.MonkeyPatch, mpi: str) -> None:
    use_ssh(monkeypatch)
    rank = "rank=${OMPI_COMM_WORLD_RANK:-$PMI_RANK}\n"
    write_script(
        "model",
        rank + "sluice declare ocean 0 --bytes 3 --participants 3 --consumers 3\n"
        'hostname | tail -c 2 | head -c 1 | sluice put ocean 0 - --{participant,offset}="$rank"',
    )
    write_script(
        "analysis",
        rank + 'sluice get ocean 0 --consumer "$rank" -o "got-$rank"\n'
        'sluice release ocean 0 --consumer "$rank"',
    )
    Path("allocation").write_text("host1\nhost1\nhost2\nhost2\nhost3\nhost3\n")
    script = example("slurm.md", 3).replace("sluice node ", "sluice node --memory 64MiB ")
    if mpi == "mpich":
        script = script.replace("# mpi=(", "mpi=(")
    script = write_script("job", script.replace("(mpiexec ", f"(mpiexec.{mpi} "))
    site.run("env", "PBS_JOBID=7.head", "PBS_NODEFILE=allocation", script)
    assert [file.read_text() for file in Path().glob("got-*")] == ["123"] * 3
    await_that("the nodes' memory to go", lambda: not site.leftovers())


@pytest.mark.parametrize("lost", ["", "host4"])
def test_steps_are_saved_at_the_time_limit_and_read_by_the_next_job(site: Site, lost: str) -> None:
    write_model_and_analysis()
    script = write_script("job", example("slurm.md", 1))
    first = site.submit("--nodes=4", "--ntasks=4", script)
    site.await_a_step(f"run-{first}.0/staging")
    if lost:
        site.lose(lost)
    site.run("scancel", "--batch", "--signal=USR1", first)  # As Slurm does before the limit.
    assert site.outcome(first) == "FAILED"
    assert site.leftovers(lost) == []

    write_script("model", "true")
    Path("go").touch()
    second = site.submit(
        "--nodes=3", "--ntasks=4", "--exclude=host1", script, f"run-{first}.0/saved"
    )
    assert site.outcome(second) == "COMPLETED"
    assert [file.read_text() for file in Path().glob("got-*")] == ["0123"] * 4


# Each job puts four steps from its checkpoint on, and makes a checkpoint before the last of them.
CHAINED_MODEL = """((SLURM_PROCID == 0)) || exit 0
first=$(cat next-step || echo 0)
for ((step = first; step < first + 4; ++step)); do
  echo $step >next-step
  sluice declare ocean $step --bytes 8 --participants 1 --consumers 1 --attempt "$ATTEMPT"
  printf '%3d %3d\\n' $step "$ATTEMPT" |
    sluice put ocean $step - --{participant,offset}=0 --attempt "$ATTEMPT"
done
touch "put-$ATTEMPT"
exec sleep 600"""
CHAINED_ANALYSIS = """#!{python}
import os, pathlib, sys, sluice
if os.environ["SLURM_PROCID"] != "0":
    sys.exit()
reader, left = sluice.connect().reader("ocean", "consumers"), int(os.environ["READS"])
while left:
    step = reader.next()
    with open("results", "ab") as results:
        results.write(step["bytes"][:].tobytes())
    step.release()
    left -= 1
pathlib.Path("read-" + os.environ["ATTEMPT"]).touch()
"""


def test_a_chain_of_three_jobs_reads_each_surviving_step_once(site: Site) -> None:
    write_script("model", CHAINED_MODEL)
    write_script("analysis", CHAINED_ANALYSIS.format(python=sys.executable))
    script, saved = write_script("job", example("slurm.md", 1)), ""
    for attempt, reads in enumerate([1, 3, 6]):
        terms = f"--export=ALL,ATTEMPT={attempt},READS={reads}"
        job = site.submit("--nodes=3", "--ntasks-per-node=1", terms, script, saved)
        done = [Path(f"put-{attempt}"), Path(f"read-{attempt}")]
        for file in done:
            await_that(file.name, file.exists)
        site.run("scancel", "--batch", "--signal=USR1", job)
        assert site.outcome(job) == "FAILED"
        saved = f"run-{job}.0/saved"
    read = [tuple(map(int, line.split())) for line in Path("results").read_text().splitlines()]
    assert read == [(step, min(step // 3, 2)) for step in range(10)]
