"""An archive follows a stream whose text is declared now by C and now by Python.

Cause: a step keeps the declaration of the rank that came first, with or without NUL as the fill
value of text. The archive (src/archive/series/intake.cpp) takes that for a change.

Rule: whatever compares two declarations of text ignores whether they name its fill value.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.archives import archive


@open_bug("archive_stops_at_text_of_two_languages")
def test_archive_stops_at_text_of_two_languages(lab: Lab, trigger: bool) -> None:
    model = lab.compile(Path(__file__).with_name("fixed_names.c"))
    cluster = lab.up("--nodes", 3)
    run(model, 0, "plain", "none" if trigger else "fill", "seal").must()
    run(model, 1, "plain", "fill", "seal").must()  # As Python and Fortran declare it.
    cluster.sluice("close", "s").must()
    done = archive(cluster, "--group", "g")
    expect(done.code == 0, f"the archive stops: {done.err}")
