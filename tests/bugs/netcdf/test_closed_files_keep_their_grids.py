"""A model that writes many dated files through the netCDF layer."""

from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, run

FILES = 100
GRID = 4 * MIB


def test_closed_files_keep_their_grids(lab: Lab, trigger: bool) -> None:
    """A rank's memory does not grow with the files that it has closed.

    A model writes 100 dated files, each with a grid of 4 MiB, and closes each before the next.
    """
    lab.up("--memory", "320MiB")
    source = Path(__file__).with_name("dated.c")
    run("cc", source, "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\n" + ("" if trigger else "stream = history\n"))
    launch = [SLUICE, "run", "--netcdf-rules", "rules", "--consumers", "maps", "--"]
    report = run(*launch, "./model", FILES, GRID // 4, "grep VmHWM /proc/$PPID/status", quiet=True)
    peak = int(report.must().text.split()[1]) * 1024
    expect(peak < 25 * GRID, f"after {FILES} closed files the model has {peak // MIB} MiB")
