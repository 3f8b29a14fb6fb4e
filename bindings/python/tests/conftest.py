import os
import uuid
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

import sluice
from support import running_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with running_cluster(tmp_path_factory.mktemp("cluster")) as cluster_file:
        yield cluster_file


@pytest.fixture
def client(cluster: Path) -> Iterator[sluice.Client]:
    with sluice.connect(cluster) as connection:
        yield connection


@pytest.fixture
def one_thread_client(cluster: Path) -> Iterator[sluice.Client]:
    """Each further thread has its own bytes in flight, and the scheduler decides if any starts."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])  # A client counts the cores as it connects.
    try:
        connection = sluice.connect(cluster)
    finally:
        for thread in Path("/proc/self/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
    with connection:
        yield connection


@pytest.fixture
def one_run(monkeypatch: pytest.MonkeyPatch) -> None:
    """Gives all of a test's writers one name, as `sluice run` would. Others have none."""
    monkeypatch.setenv("SLUICE_RUN", "the test")


@pytest.fixture
def stream() -> str:
    """A name that no other test uses."""
    return f"ocean-{uuid.uuid4().hex}"
