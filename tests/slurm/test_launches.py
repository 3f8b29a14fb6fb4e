"""`sluice run` makes one run of a launch on several hosts, whichever launcher starts it."""

import json
import sys
from pathlib import Path
from typing import Any

import pytest
from harness import BUILD
from private_site import Site, await_that, running_site, use_ssh, write_script  # noqa: F401

from support import ROOT

# Arguments: the stream, the ranks that put, their value, and a file to make and see removed.
# It depends on no variable but its rank and its run's name.
RANK = """#!{python} -B
import os, pathlib, socket, sys, time, uuid
sys.path.insert(0, "{packages}")
os.chdir("{folder}")
import numpy as np, sluice
stream, ranks, value, *holds = sys.argv[1:]
known = ("OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID")
rank = next(os.environ[name] for name in known if name in os.environ)
pathlib.Path(socket.gethostname() + ".used").touch()
if rank in ranks:
    arrays = [sluice.Array("bytes", "uint8", (4,))]
    layout = sluice.Declaration(arrays, participants=4, consumers={{"consumers": 1}})
    part = {{"bytes": np.full(1, int(value), "uint8")}}
    try:
        writer = sluice.connect("staging").writer(stream, int(rank))
        writer.put(0, part, layout, start=(int(rank),), timeout=10)
    except sluice.SluiceError as error:
        pathlib.Path(f"refusal-{{stream}}-{{uuid.uuid4()}}").write_text(str(error))
    for name in holds:
        pathlib.Path(name).touch()
        while os.path.exists(name):
            time.sleep(0.1)
"""
NODES = "srun -N3 -n3 --mpi=none sluice node --dir staging --run site --nodes 3 --memory 64MiB"
# Such an srun may never return, though all its tasks have ended, so this waits for the tasks.
SRUN_OF_TWO_PARTS = """export ENDED=$(mktemp -d -p .)
part=(--overlap -N1 -n2 sh -c './rank "$@" && mktemp -p $ENDED >/dev/null' sh "$@")
srun "${part[@]}" : "${part[@]}" &
until [ $(ls $ENDED | wc -l) = 4 ]; do sleep 0.1; done"""
OPEN_MPI = "SLURM_OVERLAP=1 mpiexec.openmpi --map-by node"
OPEN_MPI_5 = ROOT / "build/deps/adios2/bin/mpiexec"
HOSTS = "host1,host2,host3,host4"
IN_A_JOB = {
    "srun": "srun --overlap -N4 -n4 ./rank $@",
    "srun in a job that exports nothing": "SLURM_EXPORT_ENV=NONE srun --overlap -N4 -n4 ./rank $@",
    "srun that exports a list": "srun --export=HOME --overlap -N4 -n4 ./rank $@",
    "srun of two parts": SRUN_OF_TWO_PARTS,
    "Open MPI": f"{OPEN_MPI} -n 4 ./rank $@",
    "Open MPI of two parts": f"{OPEN_MPI} -n 1 ./rank $@ : -n 3 ./rank $@",
    "MPICH": "SLURM_OVERLAP=1 mpiexec.mpich -ppn 1 -n 4 ./rank $@",
}
OVER_SSH = {
    "Open MPI over ssh": f"mpiexec.openmpi --host {HOSTS} -x HOME ./rank $@",
    "Open MPI 5 over ssh": f"{OPEN_MPI_5} --host {HOSTS} -x HOME ./rank $@",
    "MPICH over ssh": f"mpiexec.mpich -hosts {HOSTS} -n 4 ./rank $@",
}


def start_nodes(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    """In a job of their own, so that they outlive the model's."""
    rank = RANK.format(python=sys.executable, packages=BUILD / "python", folder=Path.cwd())
    write_script("rank", rank)
    site.submit("-N3", write_script("nodes", NODES))
    site.run("sluice", "wait", "--dir", "staging", "--run", "site")
    monkeypatch.setenv("SLUICE_CLUSTER", str(Path.cwd() / "staging"))


def refusals(stream: str) -> list[str]:
    return [file.read_text() for file in Path().glob(f"refusal-{stream}-*")]


@pytest.mark.parametrize("launch", [*IN_A_JOB, *OVER_SSH])
def test_a_launch_is_one_run(site: Site, monkeypatch: pytest.MonkeyPatch, launch: str) -> None:
    """Another launch finishes the first one's step only by all its puts, or under its name."""
    if "MPI 5" in launch and not OPEN_MPI_5.exists():
        pytest.skip("there is no Open MPI 5")
    start_nodes(site, monkeypatch)
    write_script("launch", (IN_A_JOB | OVER_SSH)[launch])
    job = write_script(
        "job",
        "./launch unnamed 0123 1\n"
        "sluice run -- ./launch whole 0123 1\n"
        "sluice get whole 0 --consumer 0 -o whole\n"
        "sluice run -- ./launch beside 0 1 running &\n"
        "until [ -e running ]; do sleep 0.1; done\n"
        "sluice run -- ./launch beside 123 1\n"
        "rm running; wait $!\n"
        "sluice run -- ./launch beside 123 1\n"
        "sluice get beside 0 --consumer 0 -o mixed --wait 1 || true\n"
        "sluice run -- ./launch beside 0123 1\n"
        "sluice get beside 0 --consumer 0 -o repeated\n"
        "sluice run --name mine -- ./launch continued 0 1\n"
        "sluice run --name mine -- ./launch continued 123 1\n"
        "sluice get continued 0 --consumer 0 -o continued",
    )
    if launch in IN_A_JOB:
        assert site.outcome(site.submit("-N4", "--ntasks-per-node=4", job)) == "COMPLETED"
    else:
        use_ssh(monkeypatch)
        site.run(job)
    assert len(list(Path().glob("host*.used"))) > 1
    assert len(refusals("unnamed")) >= 3
    assert all("sluice run" in refusal for refusal in refusals("unnamed"))
    assert ["sluice run --name" in refusal for refusal in refusals("beside")] == [True] * 6
    assert not Path("mixed").exists()
    for stream in ("whole", "repeated", "continued"):
        assert Path(stream).read_bytes() == b"\1" * 4


@pytest.mark.parametrize("launch", ["srun", "Open MPI", "MPICH"])
def test_a_requeued_job_is_another_run(
    site: Site, monkeypatch: pytest.MonkeyPatch, launch: str
) -> None:
    """Its second start has the same job id, and numbers its steps from 0 again."""
    start_nodes(site, monkeypatch)
    write_script("launch", IN_A_JOB[launch])
    script = write_script(
        "job",
        '[[ $SLURM_RESTART_COUNT ]] || exec sluice run -- ./launch s 0 1 "running"\n'
        "sluice run -- ./launch s 123 2\n"
        "sluice get s 0 --consumer 0 -o mixed --wait 1 || true\n"
        "sluice rewind s 0\n"
        "sluice next s --consumer 0 || sluice confirm s --consumer 0\n"
        "sluice run -- ./launch s 0123 2",
    )
    job = site.submit("-N4", "--ntasks-per-node=4", script)
    await_that("the first start's put", Path("running").exists)
    site.requeue(job)
    site.resume(job)
    assert site.outcome(job) == "COMPLETED"
    assert ["sluice run --name" in refusal for refusal in refusals("s")] == [True] * 3
    assert not Path("mixed").exists()
    assert site.run("sluice", "get", "s", 0, "--consumer", 0, "-o", "-") == "\2" * 4


def test_nodes_take_their_racks_from_the_topology(request: pytest.FixtureRequest) -> None:
    leaves = [f"SwitchName=s{n} Nodes=host[{2 * n - 1}-{2 * n}]" for n in (1, 2, 3)]
    Path("topology.conf").write_text("\n".join([*leaves, "SwitchName=top Switches=s[1-3]\n"]))
    site: Site = request.getfixturevalue("site")
    site.submit("-N6", write_script("nodes", NODES.replace("3", "6") + " --survive rack"))
    site.run("sluice", "wait", "--dir", "staging", "--run", "site")

    def status() -> Any:
        return json.loads(site.run("sluice", "status", "--json", "--cluster", "staging"))

    await_that("protection", lambda: status()["rack_protected"])
    racks = {node["host"]: node["rack"] for node in status()["nodes"]}
    assert racks == {f"host{n}": f"top.s{(n + 1) // 2}" for n in range(1, 7)}
