"""A worker's step is not freed by a command that looks into its file, and then copies that."""

import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.netcdf_models import launch, stream_of


def test_opened_view_is_copied_and_freed(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3])").must()
    copy = "cp" if trigger else "nccopy"
    script = copy + ' {file} "kept-$(cdo -s showtime {file} | tr -d " :").nc"'
    worked = cluster.sluice("work", stream_of(), "test", "--netcdf", "--", "sh", "-c", script)

    copies = sorted(Path().glob("kept-*.nc"))
    readable = [p for p in copies if run(SLUICE, "run", "--netcdf", "--", "ncdump", p).code == 0]
    waiting = cluster.steps(stream_of())
    expect(
        len(readable) + len(waiting) >= 3,
        f"the worker exits with {worked.code}; {len(readable)} of {len(copies)} copies can be "
        f"read, and the cluster has the steps {waiting}",
    )


def test_no_way_to_keep_a_views_bytes_frees_its_step(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1])").must()
    python = f"{sys.executable} -c 'import os, shutil; file = os.environ[\"SLUICE_FILE\"]; %s'"
    for keeps in (
        "cp --reflink=never {file} kept",
        "cat {file} > kept",
        "gzip < {file} > kept",
        "base64 {file} > kept",
        "tar cf kept {file}",
        "mv {file} moved",
        "ln {file} linked",
        python % 'shutil.copy(file, "kept")',
        python % 'open("kept", "wb").write(open(file, "rb").read())',
    ):
        script = f"ncdump {{file}} > /dev/null; {keeps}; exit 0"
        ended = cluster.sluice("work", stream_of(), "test", "--netcdf", "--", "sh", "-c", script)
        expect(ended.code == 1 and cluster.steps(stream_of()) == [0], keeps)
    looks = "head -c 4 {file} && file {file} && ncks {file} a.nc && cdo -s info {file} && "
    looks += python % "import xarray; xarray.open_dataset(file).load()" + " && rm {file}"
    cluster.sluice("work", stream_of(), "test", "--netcdf", "--", "sh", "-c", looks).must()
    assert not cluster.steps(stream_of())
