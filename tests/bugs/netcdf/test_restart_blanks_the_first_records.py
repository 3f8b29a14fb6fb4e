"""A restart never delivers fill values for records that a crash has dropped."""

import netCDF4
import pytest

from lab import Lab, expect
from lab.netcdf_models import UNREAD, firsts, in_stream, launch

RECORDS = "for record in {}: write(file, record, record + 1, {!r}); file.sync()\n"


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
