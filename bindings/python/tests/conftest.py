import uuid
from collections.abc import Iterator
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
def stream() -> str:
    """A name that no other test uses."""
    return f"ocean-{uuid.uuid4().hex}"
