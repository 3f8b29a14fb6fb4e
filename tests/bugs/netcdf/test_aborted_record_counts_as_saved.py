"""A record that was never delivered does not count, also once `sluice abort` has freed its step."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch, stream_of

FAILS = "with create() as file: write(file, 0, 1); write(file, 1, 2); write(file, 2, 3, 'u'); 1 / 0"
RESTART = """
with reopen() as file:
    print(file["time"][:].tolist())
    for record in range(len(file["time"]), 5):
        write(file, record, record + 1)
"""


def test_aborted_record_counts_as_saved(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert "not delivered" in launch(FAILS).err
    if trigger:
        cluster.sluice("abort", stream_of(), 2).must()
    found = launch(RESTART).must().text.strip()
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3, 4, 5], f"the restart found the times {found}, and the stream has {got}")
