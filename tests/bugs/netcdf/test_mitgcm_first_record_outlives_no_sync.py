"""The first record of a file of MITgcm's is not saved by `nc_sync`.

The manual says that a complete record is saved when `nc_sync` returns, and that a first record
waits "for the second, or for a sync". In a file with MITgcm's attributes it waits for the second
alone. So a model that has written and synced one record, such as a leg's only monthly mean, and is
killed at its time limit, loses it. The real file has it. A next leg with later times then succeeds
without it.

Cause: `File::IsComplete` (bindings/netcdf/layer/file.cpp) turns the rule into `complete = next` for
that record, and `File::Sync` then sees no complete record. The manual does not have the exception.

Rule: what a sync leaves in memory, though it is whole, must survive a crash: put it without a seal,
or keep it in the skeleton, for the next launch or `sluice run` to deliver. Or else state the
exception.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

MITGCM = "MITgcm_mnc_ver=0.9, tile_number=1, sNx=40, sNy=1, Nx=40, Ny=1"


@open_bug("mitgcm_first_record_outlives_no_sync")
def test_mitgcm_first_record_outlives_no_sync(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    attributes = MITGCM if trigger else ""
    assert (
        launch(f"file = create({attributes}); write(file, 0, 1); file.sync(); crash()").code == 137
    )
    launch(f"leg([2, 3], {attributes})").must()
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3], f"the record that was synced is gone. The stream has {got}")
