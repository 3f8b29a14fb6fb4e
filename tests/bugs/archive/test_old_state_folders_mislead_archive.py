"""State folders that are put back make an archive neither repeat a rewind nor miss the next."""

import pytest

from lab import Lab, expect, run
from lab.archives import archive, opened
from lab.models import put


@pytest.mark.parametrize("copy_has_rewind", [True, False])
def test_old_state_folders_mislead_archive(lab: Lab, trigger: bool, copy_has_rewind: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", "256MiB", "--flash-dir", lab.folder / "disks")

    def run_model(first: int, end: int, plus: int) -> None:
        with cluster.connect().writer("s") as model:
            put(model, *range(first, end), plus=plus)

    def archived() -> list[float]:
        if archive(cluster, "--replace").code == 6:
            cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
            archive(cluster, "--replace")
        return [*opened().a.values[:, 0]]

    run_model(0, 6, 0)
    archive(cluster).must()
    cluster.sluice("rewind", "s", 3 if copy_has_rewind else 6).must()
    cluster.kill()
    run("cp", "-a", "disks", "copy").must()
    cluster.up()
    if not copy_has_rewind:
        cluster.sluice("rewind", "s", 3).must()
    run_model(3, 6, 100)
    archive(cluster).must()

    cluster.power_off()
    if trigger:
        run("bash", "-ec", "rm -r disks; cp -a copy disks").must()
    cluster.up()
    if copy_has_rewind:
        cluster.sluice("rewind", "s", 6).must()
        run_model(6, 7, 200)
    else:
        cluster.sluice("rewind", "s", 2).must()
        run_model(2, 4, 200)
    wanted = [0, 1, 2, 103, 104, 105, 206] if copy_has_rewind else [0, 1, 202, 203]
    expect((values := archived()) == wanted, f"the store has {values}")
