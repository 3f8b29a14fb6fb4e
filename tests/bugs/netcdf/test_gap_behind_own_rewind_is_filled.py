"""Records that a restart has discarded never come back as fill values."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

AGAIN = """
for record in {}:
    with reopen() as file:
        write(file, record, record + 1)
"""


def test_gap_behind_own_rewind_is_filled(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2, 3, 4])").must()
    if launch(AGAIN.format([0, 4] if trigger else [3, 4])).code != 0 and trigger:
        return  # A refusal would be right.
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3, 4, 5], f"the launch succeeded, and the steps have u = {got}")
