"""A leg does not go on behind a record whose synced new values a crash has dropped."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

RULES = "complete = next"


def test_synced_overwrite_is_forgotten(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2])", rules=RULES).must()
    end = "file.sync(); crash()" if trigger else "file.close()"
    launch(f"file = reopen(); write(file, 1, 2.5); {end}", rules=RULES)
    ended = launch("with reopen() as file: write(file, 2, 3)", rules=RULES)
    saved = firsts(in_stream(cluster))
    expect(ended.code != 0 or saved == [1, 2.5, 3], f"the leg exits with 0, and saved {saved}")
