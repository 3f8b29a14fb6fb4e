"""A restart that goes on behind records which a crash has dropped.

A model writes and syncs two records, and is killed. They had not left, as under `complete = close`,
under `complete = next` for the first, or under no rule if one variable is never written. Its
restart goes on at record 2, as its checkpoint or the kept file says. If any record of the file has
ever left, that is refused: "Sluice has only N of them. Restart from an earlier checkpoint". If none
has, records 0 and 1 are delivered as steps that have only fill values, even in their times, and
`sluice run` exits with 0. The real file has them whole.

Cause: `File::Begun` (bindings/netcdf/layer/file.cpp) checks for the gap only if `outlet_` is set,
and `File::Resume` sets it only if the stub names a stream, which it does once a record has left.

Rule: check for a gap in every file that an earlier launch created, whether or not it has a stream.
"""

import netCDF4
import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_models import UNREAD, firsts, in_stream, launch

RECORDS = "for record in {}: write(file, record, record + 1, {!r}); file.sync()\n"


@open_bug("restart_blanks_the_first_records")
@pytest.mark.parametrize(("rules", "names"), [("complete = close", "uv"), ("", "u")])
def test_restart_blanks_the_first_records(lab: Lab, trigger: bool, rules: str, names: str) -> None:
    cluster = lab.up("--nodes", 3)
    options = (*UNREAD, "--keep-files")
    first = "file = create()\n" + RECORDS.format((0, 1), names)
    ended = launch(first + ("crash()" if trigger else "file.close()"), *options, rules=rules)
    assert ended.code == (137 if trigger else 0)
    second = "file = reopen()\n" + RECORDS.format((2, 3), names) + "file.close()"
    if launch(second, *options, rules=rules).code != 0 and trigger:
        return  # A refusal would be right.
    with netCDF4.Dataset("his.nc") as real:
        assert real["u"][:, 0].tolist() == [1, 2, 3, 4]
    got = firsts(in_stream(cluster))
    expect(got == [1, 2, 3, 4], f"the launch succeeded, and the steps have u = {got}")
