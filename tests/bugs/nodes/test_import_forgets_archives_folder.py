"""After an import, an archive with a mistyped folder takes the group without --take-over.

Steps 0 to 2 are archived in `out`, and 3 and 4 are carried to the next job, which runs the archive
with another --to, as from another working folder.

Right: it exits with 1 and releases nothing, as in the old cluster. Got: it says that it has missed
steps, saves 3 and 4 in the other folder, and releases them. It fails only when the stream ends.
`out` lacks those steps for good, and is then the one that is refused.

Cause: CopyPortable in src/core/streams/portable.cpp leaves out `Stream::claims`, though the record
has the folder's id in `releasers.archive`.

Rule: as for import_forgets_fixed_arrays. The portable record has all by which a reader is answered.
"""

from lab import Lab, declaration, expect, filled, open_bug
from lab.archives import archive, await_release, start_archive


@open_bug("import_forgets_archives_folder")
def test_import_forgets_archives_folder(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client, layout = cluster.connect(), declaration(8, consumers={"archive": 1})
    with client.writer("s") as writer:
        for step in range(3):
            writer.put(step, filled(8, step), layout)
        archiver = start_archive(lab)
        await_release(client)
        archiver.terminate()
        archiver.wait()
        for step in (3, 4):
            writer.put(step, filled(8, step), layout)
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved").must()

    mistyped = archive(cluster, to="uot")
    expect(cluster.steps() == [3, 4], f"it has taken the steps: {mistyped}")
    assert "--take-over" in mistyped.err
