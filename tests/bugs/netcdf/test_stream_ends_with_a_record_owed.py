"""A launch does not succeed while its file lacks a whole record that was synced."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch


def test_stream_ends_with_a_record_owed(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    rules = "complete = next" if trigger else "complete = whole"
    killed = "file = create(); write(file, 0, 1); write(file, 1, 2); file.sync(); crash()"
    launch(killed, rules=rules)
    ended = launch("reopen().close()", rules=rules)
    saved = firsts(in_stream(cluster))
    expect(ended.code != 0 or saved == [1, 2], f"the restart exits with 0, and saved {saved}")
