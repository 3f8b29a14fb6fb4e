"""A worker's step is not freed by a command that compresses its file through the C library."""

from lab import Lab, expect
from lab.netcdf_models import launch, stream_of


def test_view_copied_through_stdio_is_freed(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3])").must()
    script = f"ncdump -h {{file}} && {'bzip2' if trigger else 'gzip'} -c {{file}} > kept-{{step}}"
    worked = cluster.sluice("work", stream_of(), "test", "--netcdf", "--", "sh", "-c", script)
    waiting = cluster.steps(stream_of())
    expect(waiting == [0, 1, 2], f"the worker exits with {worked.code}, and leaves {waiting}")
