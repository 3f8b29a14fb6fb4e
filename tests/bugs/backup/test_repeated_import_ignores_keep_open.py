"""An import that is repeated with --keep-open opens the stream that the first one closed."""

from lab import Lab, expect
from lab.models import hours


def test_repeated_import_ignores_keep_open(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(2), consumers={"analysis": 1}).close()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved", *([] if trigger else ["--keep-open"])).must()
    second.sluice("import", "--from", "saved", "--keep-open").must()

    (stream,) = second.status()["streams"]
    expect(not stream["closed"], "it exited with 0, and the stream is closed")
