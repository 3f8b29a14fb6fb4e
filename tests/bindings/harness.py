"""A pytest plugin for tests that build and run programs as a user would."""

import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from support import ROOT, running_cluster

BUILD = Path(os.environ["SLUICE_BUILD"])
EXAMPLES = ROOT / "examples"
HANDOFF_OUTPUT = "step 0: 12 13 14\nstep 1: 112 113 114\nstep 2: 212 213 214\n"


def run(*command: object, **options: Any) -> str:
    """Returns what a command prints. It must succeed."""
    words = [str(word) for word in command]
    result = subprocess.run(words, capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, f"{shlex.join(words)}\n{result.stdout}{result.stderr}"
    return str(result.stdout)


def pkg_config(prefix: Path, *options: str) -> list[str]:
    (file,) = prefix.glob("**/pkgconfig/sluice.pc")
    return shlex.split(run("pkg-config", *options, file))


def pytest_configure() -> None:
    os.umask(0o022)  # Another user runs what the tests build and install.


@pytest.fixture(autouse=True)
def _environment(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(BUILD / "bin"), prepend=":")
    monkeypatch.setenv("PYTHON", sys.executable)
    # Open MPI stays on this machine, and runs in containers, where the user is root.
    monkeypatch.setenv("OMPI_MCA_btl", "self,vader")
    monkeypatch.setenv("OMPI_MCA_oob_tcp_if_include", "lo")
    monkeypatch.setenv("OMPI_MCA_rmaps_base_oversubscribe", "1")
    monkeypatch.setenv("OMPI_MCA_mpi_yield_when_idle", "1")  # Spinning crawls on a busy machine.
    monkeypatch.setenv("OMPI_ALLOW_RUN_AS_ROOT", "1")
    monkeypatch.setenv("OMPI_ALLOW_RUN_AS_ROOT_CONFIRM", "1")
    # An mpiexec that ends removes the folder in $TMPDIR that another may be about to use.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary:
        Path(temporary).chmod(0o1777)
        monkeypatch.setenv("TMPDIR", temporary)
        yield


@pytest.fixture
def cluster(
    request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> Iterator[Path]:
    """A running cluster that $SLUICE_CLUSTER names. Parametrize it indirectly to size it."""
    with running_cluster(tmp_path / "cluster", **getattr(request, "param", {})) as cluster_file:
        monkeypatch.setenv("SLUICE_CLUSTER", str(cluster_file))
        yield cluster_file


@pytest.fixture(scope="session")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """An installation, moved from where it was installed."""
    folder = tmp_path_factory.mktemp("installed")
    run("cmake", "--install", BUILD, "--prefix", folder / "first")
    return (folder / "first").rename(folder / "moved")
