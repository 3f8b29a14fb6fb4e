"""After an import, a group that has read nothing gets `rewound`, because the releases of its
retired rank count as its progress.

Trigger: a rank is retired, the stream is moved, and the model rewinds. A script or a plain loop
that would have gone on in the old cluster stops with exit code 5. Nothing is lost.
Cause: src/core/rules/imports.cpp (AddReleases) notes progress for every exported release, although
the record has the true value.
"""

from lab import Lab, expect, open_bug


@open_bug("import_counts_retirement_as_reading")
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
    answer = cluster.sluice("next", "s", "--consumer", 0)
    expect(answer.code == 0, f"a consumer whose group had read nothing got {answer}")
