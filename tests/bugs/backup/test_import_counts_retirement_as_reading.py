"""An import does not count a retired rank's releases as its group's reading."""

from lab import Lab, expect


def test_import_counts_retirement_as_reading(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.sluice("declare", "s", 0, "--bytes", 1, "--participants", 1, "--consumers", 2).must()
    old.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "-", stdin=b"x").must()
    old.sluice("retire", "s", "--consumer", 1).must()
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()

    cluster = new if trigger else old
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"anew", "--attempt", 1)
    answer = cluster.sluice("next", "s", "--consumer", 0, "--ranks", 1)
    expect(answer.code == 0, f"a consumer whose group had read nothing got {answer}")
