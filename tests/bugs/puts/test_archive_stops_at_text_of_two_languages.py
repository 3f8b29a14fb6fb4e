"""An archive follows a stream whose text is declared now by C and now by Python."""

from pathlib import Path

from lab import Lab, expect, run
from lab.archives import archive


def test_archive_stops_at_text_of_two_languages(lab: Lab, trigger: bool) -> None:
    model = lab.compile(Path(__file__).with_name("fixed_names.c"))
    cluster = lab.up("--nodes", 3)
    run(model, 0, "plain", "none" if trigger else "fill", "seal").must()
    run(model, 1, "plain", "fill", "seal").must()  # As Python and Fortran declare it.
    cluster.sluice("close", "s").must()
    done = archive(cluster, "--group", "g")
    expect(done.code == 0, f"the archive stops: {done.err}")
