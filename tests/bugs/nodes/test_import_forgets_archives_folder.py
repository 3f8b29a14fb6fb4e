"""After an import, an archive in another folder still needs --take-over."""

from lab import Lab, declaration, expect, filled
from lab.archives import archive, await_release, start_archive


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
