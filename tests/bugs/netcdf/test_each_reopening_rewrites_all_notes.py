"""Ranks that share a netCDF file, and close it after each record."""

from lab import KIB, MIB, Lab, expect, open_bug
from lab.shared_levels import launch

RECORDS = 1500


@open_bug("each_reopening_rewrites_all_notes")
def test_each_reopening_rewrites_all_notes(lab: Lab, trigger: bool) -> None:
    """Runs can be endless, so a record costs the same however many came before it.

    Two ranks append 1,500 records of 2 KiB through PnetCDF, and close the file after each, as WRF,
    PIO's users and dated files do. Each rank should read and write a few MiB of the shared folder.
    The first writes 231 MiB, and every other reads as much: the square of the records, times 108
    bytes. That is 924 MiB for 3,000 records, and would be 8 GiB for a year of hourly ones, for each
    of the ranks. The notes last from leg to leg, so a restart does not set the count back. A single
    process's dated files write as much if a fixed value, such as a start time, differs among them.

    Cause: bindings/netcdf/layer/outlet.cpp. Outlet::BeginTogether calls Outlet::Open for every
    file, which calls Notes::Rewrite on all notes. Place::OutletFor calls Outlet::FollowFirstRank on
    every other rank, which reads them all again. Every rank also keeps each note, at 0.5 KiB.

    Rule: opening a file appends to the notes and reads only their new end. Ranks but the first get
    what they need from it.
    """
    lab.up("--memory", "256MiB")
    traffic = [bytes_ for _, bytes_ in launch("reopen" if trigger else "append", RECORDS, 1)]
    expect(
        max(traffic) < RECORDS * 32 * KIB,
        f"for {RECORDS} records the ranks read and wrote {[each // MIB for each in traffic]} MiB",
    )
