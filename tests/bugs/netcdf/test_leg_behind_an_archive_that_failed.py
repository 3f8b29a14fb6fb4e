"""A leg is refused if it would leave a gap in its archive, and only then.

The first leg's archive cannot write, so its records wait in the cluster.
"""

from pathlib import Path

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, in_archive, launch


def first_leg(*options: object) -> None:
    obstacle = Path("out/his.zarr")
    obstacle.parent.mkdir()
    obstacle.touch()
    assert "has not saved all" in launch("leg([1, 2])", *options).err
    obstacle.unlink()


def test_archive_of_another_group_is_said_to_lack_steps(lab: Lab, trigger: bool) -> None:
    """With `--group` too, the next leg goes on, and the archive gets all."""
    lab.up("--nodes", 3)
    options = (*ARCHIVE, *(("--archive-options", "--group tape") if trigger else ()))
    first_leg(*options)
    ended = launch("with reopen() as file: write(file, 2, 3)", *options)
    expect(ended.code == 0 and in_archive()[:, 0].tolist() == [1, 2, 3], ended)


def test_leg_without_a_record_hides_its_archives_gap(lab: Lab, trigger: bool) -> None:
    """The cluster ends with the job. The last leg opens the file, and has no further record."""
    cluster = lab.up("--nodes", 3, name="first")
    first_leg(*ARCHIVE)
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    lab.up("--nodes", 3, name="second")
    ended = launch(f"with reopen() as file: {'pass' if trigger else 'write(file, 2, 3)'}", *ARCHIVE)
    expect(ended.code != 0, "exit code 0, and the archive has neither of the file's records")
    assert "would leave a gap in the archive" in ended.err
    accepting = (*ARCHIVE, "--archive-options", "--accept-missed-before 2")
    launch("reopen().close()", *accepting).must()
