"""What nodes take from whatever starts them: their ids, their cores and their memory."""

import os
import shutil
import subprocess

import pytest

from lab import MIB, SLUICE, Cluster, Lab, eventually, expect, run

NODES = 3


def node_words(cluster: Cluster, *options: object) -> list[object]:
    return [SLUICE, "node", "--dir", cluster.folder, "--nodes", NODES, *options]


@pytest.mark.parametrize(
    ("variable", "of_the_job"),
    [
        ("PMI_RANK", "SLURM_PROCID"),
        ("FLUX_TASK_RANK", "SLURM_PROCID"),
        ("PALS_RANKID", "PBS_NODENUM"),
        ("PBS_NODENUM", "PBS_TASKNUM"),
    ],
)
def test_the_innermost_launcher_gives_the_id(lab: Lab, variable: str, of_the_job: str) -> None:
    cluster = Cluster(lab.folder / "shared")
    for task in range(NODES):
        words = node_words(cluster, "--memory=64MiB", "--interface=lo")
        lab.spawn(*words, env=os.environ | {variable: str(task), of_the_job: "0"})
    cluster.sluice("wait", "--dir", cluster.folder, "--wait", 60).must()


@pytest.mark.parametrize(
    "outer",
    [
        {"PMIX_RANK": "0"},
        {"PMI_RANK": "0", "PMI_SIZE": "1"},
        {"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "1", "PMIX_RANK": "0"},
    ],
)
def test_srun_may_be_called_by_a_task_of_another_launcher(lab: Lab, outer: dict[str, str]) -> None:
    """Such as the shell of `srun --pty`, where the site has an MPI plugin by default."""
    cluster = Cluster(lab.folder / "shared")
    for task in range(NODES):
        words = node_words(cluster, "--memory=64MiB", "--interface=lo")
        lab.spawn(*words, env=os.environ | outer | {"SLURM_PROCID": str(task)})
    cluster.sluice("wait", "--dir", cluster.folder, "--wait", 60).must()


@pytest.mark.skipif(not shutil.which("mpiexec.openmpi"), reason="it needs Open MPI")
def test_mpiexec_starts_a_cluster(lab: Lab) -> None:
    cluster = Cluster(lab.folder / "shared")
    launcher = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "-n", NODES]
    lab.spawn(*launcher, *node_words(cluster, "--memory=64MiB", "--interface=lo"))
    cluster.sluice("wait", "--dir", cluster.folder, "--wait", 60).must()


@pytest.mark.skipif((os.cpu_count() or 0) < 4, reason="it needs a host with four cores")
def test_node_on_one_core_is_silent(lab: Lab) -> None:
    cluster = Cluster(lab.folder / "shared")
    log = lab.folder / "log"
    bound = ["taskset", "--cpu-list", min(os.sched_getaffinity(0))]
    with log.open("wb") as output:
        for node in range(NODES):
            words = node_words(cluster, "--id", node, "--memory=512MiB", "--interface=lo")
            lab.spawn(*bound, *words, stderr=output)
    expect(eventually(lambda: "--cpus-per-task" in log.read_text()), "it does not say so")


def test_node_per_card_overdraws_memory(lab: Lab) -> None:
    """The limit is a mock, which nothing enforces."""
    limit = 600 * MIB
    groups = lab.tmpfs("groups", "1m")
    (groups / "memory").mkdir()
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        (groups / name).write_text(f"{limit}\n")
    run("mount", "--bind", groups, "/sys/fs/cgroup").must()
    cluster = Cluster(lab.folder / "shared")
    for node in range(NODES):
        card = f"127.0.{node}.1"
        lab.spawn(*node_words(cluster, "--id", node, "--interface", card), stderr=subprocess.STDOUT)
    cluster.sluice("wait", "--dir", cluster.folder, "--wait", 60).must()
    taken = sum(node["memory_capacity"] for node in cluster.await_protected(NODES)["nodes"])
    expect(0 < taken <= limit * 3 // 4, f"the nodes of one host hold {taken // MIB} MiB")
