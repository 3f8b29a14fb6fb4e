"""Ranks that share a netCDF file, and close it after each record."""

from lab import KIB, MIB, Lab, expect
from lab.shared_levels import launch

RECORDS = 1500


def test_each_reopening_rewrites_all_notes(lab: Lab, trigger: bool) -> None:
    """A record costs the same however many came before it.

    Two ranks append 1,500 records through PnetCDF, and close the file after each, as WRF does.
    """
    lab.up("--memory", "256MiB")
    traffic = [bytes_ for _, bytes_ in launch("reopen" if trigger else "append", RECORDS, 1)]
    expect(
        max(traffic) < RECORDS * 32 * KIB,
        f"for {RECORDS} records the ranks read and wrote {[each // MIB for each in traffic]} MiB",
    )
