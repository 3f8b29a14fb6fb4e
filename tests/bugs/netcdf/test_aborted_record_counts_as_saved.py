"""The unfinished step that a failed model left is aborted before its restart.

Record 2 was closed during an exception, and never delivered. `sluice abort` is the manual's way to
be rid of such a step. The restart should find two records, as it does if the step is still there.
It finds three, with the time of the one that no reader ever got, and appends behind it. So time 3
is missing from the stream, and `sluice run` exits with 0.

Cause: `Notes::Reconcile` (bindings/netcdf/layer/notes.cpp) drops a note that is in doubt or unsaved
only if its step is live and unfinished, or lies beyond `image.end`, which counts aborted steps.

Rule: such a note stands only if the cluster says that its step was complete.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch, stream_of

FAILS = "with create() as file: write(file, 0, 1); write(file, 1, 2); write(file, 2, 3, 'u'); 1 / 0"
RESTART = """
with reopen() as file:
    print(file["time"][:].tolist())
    for record in range(len(file["time"]), 5):
        write(file, record, record + 1)
"""


@open_bug("aborted_record_counts_as_saved")
def test_aborted_record_counts_as_saved(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert "not delivered" in launch(FAILS).err
    if trigger:
        cluster.sluice("abort", stream_of(), 2).must()
    found = launch(RESTART).must().text.strip()
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3, 4, 5], f"the restart found the times {found}, and the stream has {got}")
