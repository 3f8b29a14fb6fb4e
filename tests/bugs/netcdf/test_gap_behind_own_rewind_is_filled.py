"""A script writes an earlier record again, and then goes on at the old end of its file.

It opens the file for each record. Its second launch writes record 0 again, as a model does with its
initial state, and then appends record 4. The first write rewinds the stream, as the manual says.
The second should then be refused, since Sluice has only one record; it is if the file stays open.
Instead records 1 to 3, which were saved and which the real file keeps, are delivered anew as steps
of fill values, and `sluice run` exits with 0.

Cause: `File::Begun` (bindings/netcdf/layer/file.cpp) does not check for a gap once the outlet is
under way, and `replaced_` is forgotten at the close.

Rule: remember in the notes how long the file was before a rewind, and never fill a record that has
had values.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

AGAIN = """
for record in {}:
    with reopen() as file:
        write(file, record, record + 1)
"""


@open_bug("gap_behind_own_rewind_is_filled")
def test_gap_behind_own_rewind_is_filled(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3, 4])").must()
    if launch(AGAIN.format([0, 4] if trigger else [3, 4])).code != 0 and trigger:
        return  # A refusal would be right.
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3, 4, 5], f"the launch succeeded, and the steps have u = {got}")
