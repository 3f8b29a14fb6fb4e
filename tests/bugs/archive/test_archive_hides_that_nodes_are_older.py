"""An archive that meets nodes of release 0.4.0 says so, and releases nothing."""

from lab import SLUICE, Lab, expect, program_of, run


def test_archive_hides_that_nodes_are_older(lab: Lab) -> None:
    cluster = lab.up(program=program_of("0.4.0"))
    cluster.put(0, b"kept")
    done = run(SLUICE, "archive", "s", "--group", "consumers", "--to", "out")
    assert cluster.steps() == [0]
    expect(done.code == 1 and "Sluice 0.5.0 or earlier" in done.err, done)
