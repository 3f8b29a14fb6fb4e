"""Exports and imports that cannot do everything at once."""

from pathlib import Path

import pytest

from lab import MIB, SLUICE, Lab, expect, noise, run
from lab.scripted import put_steps, reboot


def test_export_needs_flock(lab: Lab) -> None:
    """As on Lustre that is mounted with `noflock`."""
    lab.up().put(0, b"the only copy")
    without_locks = [
        "strace",
        "-fo",
        "trace",
        "-e",
        "trace=flock",
        "-e",
        "inject=flock:error=ENOSYS",
    ]
    exported = run(*without_locks, SLUICE, "export", "--to", "saved")
    assert "INJECTED" in Path("trace").read_text()
    expect(exported.code == 0 and Path("saved/s/0").exists(), exported)


@pytest.mark.parametrize("how", ["gap", "named"])
def test_imported_quota_blocks_rest_of_import(lab: Lab, how: str) -> None:
    old, new = lab.up(), lab.up(name="new")
    for stream in "m1", "m2":
        for step in range(4):
            old.put(step, noise(MIB, step), stream=stream)
    old.sluice("quota", "m*", "--memory", "5MiB").must()
    old.sluice("export", "--to", "saved").must()
    if how == "gap":
        Path("saved/m1/1").rename("away")
        assert new.sluice("import", "--from", "saved").code == 6
        Path("away").rename("saved/m1/1")
    else:
        new.sluice("import", "m1", "--from", "saved").must()

    expect(not new.status()["quotas"], "the quota was set before its steps had come")
    new.sluice("import", "--from", "saved").must()
    expect([quota["streams"] for quota in new.status()["quotas"]] == ["m*"], "the quota is gone")


def test_export_hides_unfinished_restore(lab: Lab) -> None:
    cluster = lab.up()
    for step in range(6):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    cluster.sluice("quota", "s", "--memory", "4MiB").must()
    restore = lab.spawn(SLUICE, "import", "--from", "saved", "--restore")
    cluster.await_status(lambda now: any(step["wait_cause"] == "quota" for step in now["buffers"]))
    restore.kill()
    restore.wait()

    exported = cluster.sluice("export", "--to", "saved")
    expect(exported.code == 1 and "has yet to bring" in exported.err, exported)


def test_export_hides_import_stopped_at_gap(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(), lab.up(name="new")
    put_steps(old, range(3))
    old.sluice("export", "--to", "saved").must()
    if trigger:
        Path("saved/s/1").rename("away")
    assert new.sluice("import", "--from", "saved").code == (6 if trigger else 0)
    exported = new.sluice("export", "--to", "next")
    expect((exported.code != 0) == trigger, exported)
    assert ("Keep the folder" in exported.err) == trigger, exported
    new.sluice("import", "--from", "saved", "--skip-gaps")
    if trigger:
        exported = new.sluice("export", "--to", "next")
        assert (exported.code, "Keep the folder" in exported.err) == (6, False), exported
        assert new.sluice("next", "s", "--consumer", 0).code == 6
        new.sluice("confirm", "s", "--consumer", 0).must()
    new.sluice("export", "--to", "next").must()


def test_quota_of_unbegun_stream_vanishes(lab: Lab) -> None:
    old, new = lab.up(), lab.up(name="new")
    put_steps(old, range(1))
    old.sluice("quota", "next-job", "--memory", "5MiB").must()
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()
    expect([quota["streams"] for quota in new.status()["quotas"]] == ["next-job"], "it is gone")
