"""A model that writes many dated files through the netCDF layer."""

from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, open_bug, run

FILES = 100
GRID = 4 * MIB


@open_bug("closed_files_keep_their_grids")
def test_closed_files_keep_their_grids(lab: Lab, trigger: bool) -> None:
    """A rank holds two records, and nothing of a file that it has closed.

    A model writes 100 dated files, each with a grid of 4 MiB, and closes each before the next. Its
    peak should be about 35 MiB, as it is with the rule `stream =`. It is 430 MiB, and grows by one
    grid for each file until the host has no more: a year of daily files with a grid of 100 MiB
    takes 36 GiB. Nothing warns of it.

    Cause: bindings/netcdf/layer/process.cpp, Process::OutletFor, keeps each file's Outlet until the
    program ends, and File::Close leaves its Writer open. That writer has a copy of the fixed arrays
    (src/client/states/fixed_pieces.h), though a reopened file gives them again (File::Send).

    Rule: when a stream's last open file is closed, the rank keeps nothing that grows with the data.
    """
    lab.up("--memory", "320MiB")
    source = Path(__file__).with_name("dated.c")
    run("cc", source, "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\n" + ("" if trigger else "stream = history\n"))
    launch = [SLUICE, "run", "--netcdf-rules", "rules", "--consumers", "maps", "--"]
    report = run(*launch, "./model", FILES, GRID // 4, "grep VmHWM /proc/$PPID/status", quiet=True)
    peak = int(report.must().text.split()[1]) * 1024
    expect(peak < 25 * GRID, f"after {FILES} closed files the model has {peak // MIB} MiB")
