"""A restart that computes again what its archive lacks succeeds, as in 0.6.0."""

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, UNREAD, in_archive, launch


def test_look_before_restart_is_called_a_gap(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, name="first")
    launch("leg([1, 2])", *ARCHIVE).must()
    launch("with reopen() as file: write(file, 2, 3)", *UNREAD).must()
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    lab.up("--nodes", 3, name="second")
    restart = "with reopen() as file: write(file, 2, 3); write(file, 3, 4)"
    ended = launch("reopen().close()\n" * trigger + restart, *ARCHIVE)
    assert in_archive()[:, 0].tolist() == [1, 2, 3, 4]
    expect(ended.code == 0, f"the archive has all, but: {ended.err}")
