"""The manual's job scripts, as written, on a private Slurm with six pretend hosts."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import EXAMPLES, run

from support import ROOT

HOSTS = 6
NAMESPACES = ["unshare", "--net", "--uts", "--mount-proc", "--pid", "--kill-child"]
ENDED = {"COMPLETED", "FAILED", "CANCELLED", "NODE_FAIL", "TIMEOUT"}
AWAIT_GO = "until [ -e go ]; do sleep 0.1; done"


def await_that(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.1)


def write_script(name: str, text: str) -> str:
    Path(name).write_text(text if text.startswith("#!") else f"#!/bin/bash -e\n{text}\n")
    Path(name).chmod(0o755)
    return str(Path(name).absolute())


def example(page: str, index: int = 0) -> str:
    text = (ROOT / "docs" / page).read_text()
    return str(re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)[index])


class Site:
    """Runs commands on the login host of site.sh."""

    def __init__(self, first_process: str) -> None:
        self._enter = ["nsenter", "--target", first_process, "--all", f"--wdns={Path.cwd()}"]

    def run(self, *command: object) -> str:
        return run(*self._enter, *command)

    def submit(self, *arguments: object) -> str:
        return self.run("sbatch", "--parsable", *arguments).strip()

    def state(self, job: str) -> str:
        return self.run("squeue", "-h", "--states=all", "--format=%T", f"--jobs={job}").strip()

    def outcome(self, job: str) -> str:
        await_that("the job's end", lambda: self.state(job) in ENDED)
        return self.state(job)

    def await_a_step(self, cluster: str) -> Any:
        """Returns the cluster's status once it has a complete step."""

        def status() -> Any:
            return json.loads(self.run("sluice", "status", "--json", "--cluster", cluster))

        await_that("the cluster", Path(cluster, "cluster.json").exists)
        await_that("a step", lambda: any(step["state"] == "ready" for step in status()["buffers"]))
        return status()

    def lose(self, host: str) -> None:
        """Tells Slurm too, which would take minutes to notice."""
        self.run("ip", "link", "set", host, "down")
        self.run("kill", "-KILL", Path(f"{host}.pid").read_text().strip())
        self.run("scontrol", "update", f"nodename={host}", "state=down", "reason=lost")

    def leftovers(self, lost: str = "") -> list[str]:
        """What nodes have left in memory, or in the folder nvme."""
        places = [f"host{n}.shm" for n in range(1, HOSTS + 1) if f"host{n}" != lost]
        Path("nvme").mkdir(exist_ok=True)
        return self.run("find", *places, "nvme", "-name", "sluice-*").split()


@pytest.fixture
def site(monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    if os.geteuid() != 0 or shutil.which("slurmd") is None:
        pytest.skip("a private Slurm needs root and slurmd")
    if subprocess.run([*NAMESPACES, "true"], check=False).returncode != 0:
        pytest.skip("this machine gives no namespaces")
    monkeypatch.setenv("SLURM_CONF", str(Path.cwd() / "slurm.conf"))
    monkeypatch.setenv("SHARED", str(Path.cwd() / "staging"))
    monkeypatch.setenv("NVME", str(Path.cwd() / "nvme"))
    # The pretend hosts claim more cores than there are, so MPI would spin while it waits.
    monkeypatch.setenv("OMPI_MCA_mpi_yield_when_idle", "1")
    # The analysis reads nothing until a test lets it.
    held_back = write_script("python", f'{AWAIT_GO}; exec {sys.executable} "$@"')
    monkeypatch.setenv("PYTHON", held_back)
    Path("examples").symlink_to(EXAMPLES)
    command = [*NAMESPACES, str(Path(__file__).with_name("site.sh")), str(HOSTS)]
    with subprocess.Popen(command) as outer:
        try:
            await_that("Slurm", lambda: Path("started").exists() or outer.poll() is not None)
            site = Site(Path(f"/proc/{outer.pid}/task/{outer.pid}/children").read_text().strip())
            await_that("its hosts", lambda: site.run("sinfo", "-ho%D %t") == f"{HOSTS} idle\n")
            yield site
        finally:
            outer.send_signal(signal.SIGKILL)
            for log in sorted(Path().glob("slurm-*.out")):
                print(log.read_text())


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
    site.run("scontrol", "requeue", job)
    await_that("the requeue", lambda: site.state(job) == "PENDING")
    assert site.leftovers(lost="host3") == []
    # Slurm would hold it for two minutes. A start in the second of the requeue is refused, because
    # its credential then counts among those that the requeue revoked.
    site.run("scontrol", "update", f"jobid={job}", "starttime=now+2seconds")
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
    job = site.submit("--nodes=4", "--ntasks=8", write_script("job", example("cluster.md")))
    site.await_a_step("staging")
    if cancel:
        site.run("scancel", job)
        assert site.outcome(job) == "CANCELLED"
    else:
        Path("go").touch()
        assert site.outcome(job) == "COMPLETED"
        assert [file.read_text() for file in Path().glob("got-*")] == ["01234567"] * 8
    assert site.leftovers() == []


@pytest.mark.parametrize("lost", ["", "host4"])
def test_steps_are_saved_at_the_time_limit_and_read_by_the_next_job(site: Site, lost: str) -> None:
    write_model_and_analysis()
    script = write_script("job", example("slurm.md"))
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
    script, saved = write_script("job", example("slurm.md")), ""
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


# Arguments: the stream, the ranks that put, and a file to make and then wait for the removal of.
PUTTING_RANK = """#!{python}
import os, pathlib, sys, time, numpy as np, sluice
rank = int(os.environ.get("PMIX_RANK") or os.environ["SLURM_PROCID"])
if str(rank) in sys.argv[2]:
    arrays = [sluice.Array("bytes", "uint8", (4,))]
    layout = sluice.Declaration(arrays, participants=4, consumers={{"consumers": 1}})
    writer = sluice.connect().writer(sys.argv[1], rank)
    try:
        writer.put(0, {{"bytes": np.ones(1, "uint8")}}, layout, start=(rank,), timeout=10)
    except sluice.errors.NotYetError as error:
        pathlib.Path(f"refusal-{{rank}}").write_text(str(error))
    for name in sys.argv[3:]:
        pathlib.Path(name).touch()
        while os.path.exists(name):
            time.sleep(0.1)
"""
MPIEXEC = "SLURM_OVERLAP=1 mpiexec --mca oob_tcp_if_include 10.0.0.0/24 --map-by node"
# Such an srun may never return, though all its tasks have ended, so this waits for the tasks.
SRUN_OF_TWO_PARTS = """export ENDED=$(mktemp -d -p .)
part=(--overlap -N1 -n2 sh -c './rank "$@" && mktemp -p $ENDED >/dev/null' sh "$@")
srun "${part[@]}" : "${part[@]}" &
until [ $(ls $ENDED | wc -l) = 4 ]; do sleep 0.1; done"""
LAUNCHES = {
    "srun": "srun --overlap -N4 -n4 ./rank $@",
    "srun of two parts": SRUN_OF_TWO_PARTS,
    "mpiexec": f"{MPIEXEC} -n 4 ./rank $@",
    "mpiexec of two parts": f"{MPIEXEC} -n 1 ./rank $@ : -n 3 ./rank $@",
}


@pytest.mark.parametrize("launch", LAUNCHES)
def test_a_launch_is_one_run(site: Site, launch: str) -> None:
    """Another launch finishes the first one's step only once that has died, and by all its puts."""
    write_script("rank", PUTTING_RANK.format(python=sys.executable))
    write_script("launch", LAUNCHES[launch])
    job = write_script(
        "job",
        "srun --overlap -N3 -n3 --mpi=none sluice node --dir staging --nodes 3 --memory 64MiB &\n"
        "sluice wait --dir staging\n"
        "export SLUICE_CLUSTER=$PWD/staging/cluster.json\n"
        "./launch whole 0123\n"
        "sluice get whole 0 --consumer 0 -o whole\n"
        "./launch halves 0 running &\n"
        "until [ -e running ]; do sleep 0.1; done\n"
        "./launch halves 123\n"
        "rm running; wait $!\n"
        "./launch halves 123\n"
        "sluice get halves 0 --consumer 0 -o mixed --wait 3 2>mixture || true\n"
        "./launch halves 0123\n"
        "sluice get halves 0 --consumer 0 -o halves",
    )
    assert site.outcome(site.submit("-N4", "--ntasks-per-node=4", job)) == "COMPLETED"
    for rank in (1, 2, 3):
        assert "is being filled by run" in Path(f"refusal-{rank}").read_text()
    assert "has puts of two runs" in Path("mixture").read_text()
    assert Path("whole").read_bytes() == Path("halves").read_bytes() == b"\1" * 4
