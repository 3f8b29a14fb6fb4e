"""An imported quota holds as much data as it did, though fewer hosts need more parity."""

from lab import MIB, Lab, expect, noise


def test_imported_quota_refuses_same_model(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 6, name="first")
    first.sluice("quota", "s", "--memory", "7MiB").must()
    first.put(0, noise(4 * MIB))
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3 if trigger else 6, name="second")
    second.sluice("import", "--from", "saved").must()
    second.release(0).must()
    done = second.try_put(1, noise(4 * MIB))
    expect(done.code == 0, done)
