"""An archive follows the rewinds of an imported stream, also if it comes only after a reboot."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put
from lab.scripted import reboot


def test_reboot_hides_import_from_archive(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6))
    archive(first).must()
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    second.sluice("rewind", "s", 3).must()
    with second.connect().writer("s") as model:
        put(model, *range(3, 7), plus=100)
    second.sluice("export", "--to", "backup").must()
    if trigger:
        reboot(second)
    second.sluice("import", "--from", "backup", "--restore").must()

    done = archive(second, "--replace")
    values = opened().a.values[:, 0].tolist()
    expect(values == [0, 1, 2, 103, 104, 105, 106], f"the store has {values}, after {done}")
