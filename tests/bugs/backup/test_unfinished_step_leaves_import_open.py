"""A closed stream whose last step is half filled is open after an import, so its readers wait for
ever, with no error and no end.

Trigger: a rank dies in the last step, the job closes the stream and exports it, and the next job
imports it to finish the analysis. Both commands exit with 3, which docs/slurm.md's script excuses.
In the old cluster the reader got `incomplete` and then the end. In the new one it gets "not
declared yet" at every timeout, and `sluice archive` and `sluice work` never end.
Cause: `StreamImport` in src/archive/import.cpp (Stop) ends the stream's import at the unfinished
step without calling End, though no step follows.
"""

from lab import Lab, expect, open_bug


@open_bug("unfinished_step_leaves_import_open")
def test_unfinished_step_leaves_import_open(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    first.put(0, b"whole")
    if trigger:
        first.sluice("declare", "s", 1, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
        first.sluice("put", "s", 1, "--participant", 0, "--offset", 0, "-", stdin=b"x").must()
    first.sluice("close", "s").must()
    assert first.sluice("export", "--to", "saved").code in (0, 3)

    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code in (0, 3)
    second.release(0).must()
    answer = second.sluice("next", "s", "--consumer", 0, "--wait", 35)
    expect(answer.code in (3, 4), f"the reader is left waiting: {answer.err}")
