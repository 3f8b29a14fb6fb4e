"""A restart writes more of a record than the failed model did, but never all variables.

The model never writes `v`, and so has the rule `complete = sync`. It fails after the time of record
1, and closes its file, which delivers that record. The restart writes record 1 as it writes any
other, with the time and `u`. That should rewind the stream. It is refused, as "only part of record
1 is written again", on every try, and no `sluice rewind` is advised.

Cause: `File::Send` (bindings/netcdf/layer/file.cpp) compares digests of what was written for
equality, so it cannot see that the new record covers the old one.

Rule: note which variables were written, and accept a record that has at least those.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

FAILS = (
    "file = create(); write(file, 0, 1, 'u'); file.sync(); write(file, 1, 2, {!r}); file.close()"
)


@open_bug("restart_that_covers_more_is_refused")
def test_restart_that_covers_more_is_refused(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    rules = "complete = sync"
    assert launch(FAILS.format("" if trigger else "u") + "; sys.exit(1)", rules=rules).code == 1
    ended = launch("with reopen() as file: write(file, 1, 2, 'u'); file.sync()", rules=rules)
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 2], ended)
