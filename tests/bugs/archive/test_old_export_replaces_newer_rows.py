"""A step of an old export replaces no archived step, even with `--replace`."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_old_export_replaces_newer_rows(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(4))
    archive(first).must()
    with first.connect().writer("s") as writer:
        put(writer, 4, 5)
    first.sluice("export", "--to", "saved1").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved1", "--keep-open").must()
    second.sluice("rewind", "s", 4).must()
    with second.connect().writer("s") as writer:
        put(writer, *range(4, 10), plus=100)
    archive(second, "--replace").must()
    if not trigger:
        second.sluice("export", "--to", "saved2").must()
    second.kill()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved1" if trigger else "saved2", "--keep-open").must()
    third.sluice("rewind", "s", 10).must()
    with third.connect().writer("s") as writer:
        put(writer, 10, plus=200)
    code = archive(third, "--replace").code

    values = opened().a.values[:, 0].tolist()
    wanted = [0, 1, 2, 3, 104, 105, 106, 107, 108, 109]
    expect(values[:10] == wanted, f"it exits with {code}, and the store has {values}")
