"""An import drops the news that a program has taken a script's steps.

A script reads step 0. While it is down, a program reads and releases step 1 as the same consumer.
The job ends, and the next one imports its export and runs the script.

Right: `sluice next` exits with 1, "the script lacks those", as it does in the old cluster. Got: it
prints 2 and exits with 0. The script has steps 0 and 2, and nothing ever tells of step 1. The fence
is new in 0.6.0.

Cause: CopyPortable in src/core/streams/portable.cpp takes only `retired` of `Stream::readers`, and
leaves out `scripts` and `marks`.

Rule: as for import_forgets_fixed_arrays. The portable record has all by which a reader is answered.
"""

from lab import Lab, expect, open_bug


@open_bug("import_unfences_displaced_script")
def test_import_unfences_displaced_script(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for step in range(3):
        cluster.put(step, b"some")
    assert cluster.sluice("next", "s", "--consumer", 0).must().text == "0\n"
    cluster.get(0).must()
    cluster.release(0).must()
    cluster.connect().reader("s", "consumers").next().release()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved").must()

    found = cluster.sluice("next", "s", "--consumer", 0)
    expect(found.code == 1 and "the script lacks those" in found.err, found)
