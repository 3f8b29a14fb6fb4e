"""The pytest plugin that run.sh loads."""

import contextlib
import ctypes
import os
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from lab import BUILD, Lab, await_exit, run, shell

NEW_MOUNTS_NAMES_AND_NETWORK = 0x0002_0000 | 0x0400_0000 | 0x4000_0000  # For unshare(2).
LOG_LINES_SHOWN = 15
SKIPPED = 77


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="leave out what sets each bug off")


def pytest_configure(config: pytest.Config) -> None:
    if os.getppid() != 1 or "SLUICE_BUILD" not in os.environ:
        raise pytest.UsageError("run these tests through tests/bugs/run.sh")
    if config.getoption("control"):
        config.option.runxfail = True


def pytest_sessionfinish(session: pytest.Session) -> None:
    """CTest would otherwise count a test that was skipped as one that has passed."""
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if session.exitstatus == pytest.ExitCode.OK and "skipped" in reporter.stats:
        session.exitstatus = SKIPPED


@pytest.fixture
def trigger(pytestconfig: pytest.Config) -> bool:
    """False under `--control`, where a test leaves out what sets its bug off, and must pass."""
    return not pytestconfig.getoption("control")


@pytest.fixture
def one_run(monkeypatch: pytest.MonkeyPatch) -> None:
    """Gives all of a test's writers one name, as `sluice run` would. Others have none."""
    monkeypatch.setenv("SLUICE_RUN", "the test")


def _end_what_the_test_started() -> None:
    """In run.sh's namespace there are no other processes."""
    pids = {int(entry.name) for entry in Path("/proc").glob("[0-9]*")} - {1, os.getpid()}
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    await_exit(pids)


def _mount_points() -> list[str]:
    """Oldest first."""
    lines = Path("/proc/self/mounts").read_text().splitlines()
    return [line.split()[1].replace("\\040", " ") for line in lines]


def _show_logs(folder: Path) -> None:
    for log in sorted([*folder.glob("*.log"), *folder.glob("*/node-*/*.log")]):
        if log.is_file():
            for line in log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]:
                print(f"{log.relative_to(folder)}: {line}")


@pytest.fixture
def lab(monkeypatch: pytest.MonkeyPatch) -> Iterator[Lab]:
    """Gives the test its own loopback, mounts, host name, /dev/shm, $TMPDIR and working folder."""
    assert ctypes.CDLL(None).unshare(NEW_MOUNTS_NAMES_AND_NETWORK) == 0
    mounted_before = len(_mount_points())
    shell("mount -t tmpfs -o size=8g,mode=1777 lab /dev/shm; ip link set lo up")
    # Flash needs a real disk, which /tmp may not be.
    folder = Path(tempfile.mkdtemp(prefix="sluice-lab-", dir="/var/tmp"))
    # Open MPI names its temporary files by its pid, which other tests' namespaces have too.
    temporary = Path(tempfile.mkdtemp(prefix="sluice-tmp-", dir="/var/tmp"))
    temporary.chmod(0o1777)
    monkeypatch.setenv("TMPDIR", str(temporary))
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PATH", str(BUILD / "bin"), prepend=":")
    monkeypatch.setenv("SLUICE_CLUSTER", str(folder / "cluster" / "cluster.json"))
    yield Lab(folder)
    _end_what_the_test_started()
    for point in reversed(_mount_points()[mounted_before:]):
        run("umount", "--lazy", "--no-canonicalize", point, quiet=True)
    _show_logs(folder)
    for each in folder, temporary:
        shutil.rmtree(each, ignore_errors=True)
