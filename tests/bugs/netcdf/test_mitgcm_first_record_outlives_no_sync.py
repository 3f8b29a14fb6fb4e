"""The first record of a file of MITgcm's survives a kill once it is synced."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

MITGCM = "MITgcm_mnc_ver=0.9, tile_number=1, sNx=40, sNy=1, Nx=40, Ny=1"


def test_mitgcm_first_record_outlives_no_sync(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    attributes = MITGCM if trigger else ""
    assert (
        launch(f"file = create({attributes}); write(file, 0, 1); file.sync(); crash()").code == 137
    )
    launch(f"leg([2, 3], {attributes})").must()
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3], f"the record that was synced is gone. The stream has {got}")
