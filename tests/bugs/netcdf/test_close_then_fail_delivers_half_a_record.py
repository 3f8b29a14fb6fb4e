"""A C program that closes its file in mid-record, and exits with 1, delivers no half record."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.netcdf_legs import firsts


def test_close_then_fail_delivers_half_a_record(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    run("cc", Path(__file__).with_name("close_then_fail.c"), "-o", "model", "-lnetcdf").must()
    options = ["--netcdf", "his.nc", "--consumers", "test"]
    assert run(SLUICE, "run", *options, "--", "./model", int(trigger)).code == 1
    expect(firsts(cluster, "v") == [1], f"readers get v = {firsts(cluster, 'v')}")
