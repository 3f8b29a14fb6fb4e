"""A private Slurm with six pretend hosts, and scripts to run on it."""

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

import pytest
from harness import EXAMPLES, run

from support import ROOT

HOSTS = 6
NAMESPACES = ["unshare", "--net", "--uts", "--mount-proc", "--pid", "--kill-child"]
ENDED = {"COMPLETED", "FAILED", "CANCELLED", "NODE_FAIL", "TIMEOUT"}
AWAIT_GO = "until [ -e go ]; do sleep 0.1; done"
PRETEND_SSH = """while [[ $1 == -* ]]; do shift; done
host=$1 outer=$(<"{folder}/$1.pid") && shift
exec nsenter --target $(</proc/$outer/task/$outer/children) --all --wdns="{folder}" \\
  env -i TMPDIR="/run/$host" HOME="{folder}" PATH="{path}" sh -c "$*" """


def await_that(what: str, holds: Callable[[], object]) -> None:
    # Only a hang may reach this. On a busy machine the model's ranks take minutes.
    deadline = time.monotonic() + 600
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


def use_ssh(monkeypatch: pytest.MonkeyPatch) -> None:
    """Lets launchers reach the hosts without Slurm. Like ssh, this takes no variable along."""
    ssh = write_script("ssh", PRETEND_SSH.format(folder=Path.cwd(), path=os.environ["PATH"]))
    for variable in ("OMPI_MCA_plm_rsh_agent", "PRTE_MCA_plm_ssh_agent", "HYDRA_LAUNCHER_EXEC"):
        monkeypatch.setenv(variable, ssh)
    # Open MPI names its temporary files by pids, which repeat from host to host.
    monkeypatch.setenv("TMPDIR", "/run")
    # Only the login host sees the others' processes.
    for variable in ("OMPI_MCA_plm_rsh_no_tree_spawn", "PRTE_MCA_plm_ssh_no_tree_spawn"):
        monkeypatch.setenv(variable, "1")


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

    def requeue(self, job: str) -> None:
        """Returns once the first start is over. `resume` lets the second begin."""
        self.run("scontrol", "requeue", job)
        await_that("the requeue", lambda: self.state(job) == "PENDING")

    def resume(self, job: str) -> None:
        # Slurm would hold it for two minutes. A start in the second of the requeue is refused,
        # because its credential then counts among those that the requeue revoked.
        self.run("scontrol", "update", f"jobid={job}", "starttime=now+2seconds")

    def leftovers(self, lost: str = "") -> list[str]:
        """What nodes have left in memory, or in the folder nvme."""
        places = [f"host{n}.shm" for n in range(1, HOSTS + 1) if f"host{n}" != lost]
        Path("nvme").mkdir(exist_ok=True)
        return self.run("find", *places, "nvme", "-name", "sluice-*").split()


@pytest.fixture(name="site")
def running_site(monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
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
    monkeypatch.setenv("OMPI_MCA_oob_tcp_if_include", "10.0.0.0/24")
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
