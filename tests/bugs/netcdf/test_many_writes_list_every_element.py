"""Ranks that share a netCDF file, and write a field in many calls."""

from lab import KIB, MIB, Lab, expect, open_bug
from lab.shared_levels import launch


@open_bug("many_writes_list_every_element")
def test_many_writes_list_every_element(lab: Lab, trigger: bool) -> None:
    """A rank that writes record by record holds two.

    Two ranks write a field through PnetCDF, level by level, each in boxes of 128 KiB. With 256
    levels a rank's part of a record is 32 MiB, and its peak is two of those and 40 MiB. With 257
    levels it is 530 MiB, or 16 records. With parts of 128 MiB that is 1,438 MiB for 313, and the
    launch's archive then takes 4.5 GiB and 35 times the processor time. Row by row, or with `varn`,
    257 calls are soon reached. By the limit on lists, a part of over 2^30 elements cannot be put
    so.

    Cause: bindings/netcdf/layer/scatter.cpp. Scatter::Write gives up boxes after kMostBoxes,
    however large they are, and though neighbours could be joined. Scatter::PlanOf then makes an
    index list with an entry for every element, of about 40 bytes for each value of 4.

    Rule: what describes a put grows with its writes, never with its elements: join adjacent boxes,
    and choose a list only where the boxes' mean size is small.
    """
    lab.up("--memory", "256MiB")
    levels = 257 if trigger else 256
    record = levels * 128 * KIB
    peak = max(memory for memory, _ in launch("levels", 3, levels))
    expect(
        peak < 3 * record + 64 * MIB,
        f"a rank whose part of a record is {record // MIB} MiB took {peak // MIB} MiB",
    )
