"""A restart replaces a record if it writes at least what that had."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

FAILS = (
    "file = create(); write(file, 0, 1, 'u'); file.sync(); write(file, 1, 2, {!r}); file.close()"
)


def test_restart_that_covers_more_is_refused(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    rules = "complete = sync"
    assert launch(FAILS.format("" if trigger else "u") + "; sys.exit(1)", rules=rules).code == 1
    ended = launch("with reopen() as file: write(file, 1, 2, 'u'); file.sync()", rules=rules)
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 2], ended)
