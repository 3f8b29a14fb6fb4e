"""Flash that is moved file by file, which leaves its old folders empty."""

import shutil
import signal

import pytest
from operating import gives_all, spill

from lab import Lab, eventually, expect, shell


@pytest.mark.parametrize("replaced", [False, True])
def test_emptied_flash_not_followed(lab: Lab, replaced: bool) -> None:
    """Nodes find their moved flash, also if its folder once replaced a missing one."""
    old, new = lab.folder / "old", lab.folder / "new"
    cluster = lab.nodes(3, "--flash", "400MiB", "--flash-dir", old)
    cluster.start_all()
    if replaced:
        cluster.kill(0, 1, 2, how=signal.SIGTERM)
        shutil.rmtree(old)
        cluster.start_all()
        assert eventually(lambda: len(list(old.glob("*"))) == 3)
    steps = spill(cluster)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    shell("cp -a old new && find old -type f -delete")  # As `rsync --remove-source-files` does.

    for node in range(3):
        cluster.start(node, "--flash-dir", new)
    expect(gives_all(cluster, steps), "the steps were not found in the new --flash-dir")
