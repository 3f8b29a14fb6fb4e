"""A pytest plugin. Tests share a cluster, since their folders name their streams."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import BUILD

import sluice
from support import running_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    # It is set up before the harness sets a test's path.
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(BUILD / "bin"), prepend=":")
        with running_cluster(tmp_path_factory.mktemp("cluster"), nodes=4) as cluster_file:
            yield cluster_file


@pytest.fixture
def client(shared_cluster: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[sluice.Client]:
    monkeypatch.setenv("SLUICE_CLUSTER", str(shared_cluster))
    with sluice.connect() as connection:
        yield connection
