"""A C program closes its file in mid-record and exits with 1. Readers get that record, with holes.

Cause: bindings/netcdf/layer/file.cpp holds a record in doubt only if `may_be_failing_`, which is in
an exception, a handler or the exit.

Rule: a record that a close completes with a variable wholly unwritten, which earlier records had,
is in doubt until the program opens another file or ends with 0.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.netcdf_legs import firsts


@open_bug("close_then_fail_delivers_half_a_record")
def test_close_then_fail_delivers_half_a_record(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    run("cc", Path(__file__).with_name("close_then_fail.c"), "-o", "model", "-lnetcdf").must()
    options = ["--netcdf", "his.nc", "--consumers", "test"]
    assert run(SLUICE, "run", *options, "--", "./model", int(trigger)).code == 1
    expect(firsts(cluster, "v") == [1], f"readers get v = {firsts(cluster, 'v')}")
