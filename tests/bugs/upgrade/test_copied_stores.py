"""Commands that are given an earlier release's folder, or a copy of it, lose none of its steps."""

import shutil

import pytest
from stored_clusters import unpack

from lab import Lab, expect, release, run


def test_upgrade_copy_takes_memory(lab: Lab) -> None:
    """The upgrade is rehearsed on a copy, which is then removed."""
    cluster = unpack(lab, "0.1.0-stopped")
    trial = shutil.copytree(cluster.folder, lab.folder / "trial")
    up = cluster.sluice("up", "--dir", trial)
    expect(up.code == 1 and "moved or copied" in up.err, up)
    expect(cluster.sluice("down", "--dir", trial).code == 1, "it may be the only folder")
    cluster.sluice("down", "--dir", trial, "--discard").must()
    cluster.up()
    expect(cluster.connect().reader("ocean", "g").next()["field"][:].any(), "the step is gone")


@pytest.mark.parametrize(
    "store", ["0.1.0-stopped", "0.1.0-killed", "0.2.0-stopped", "0.2.0-killed", "0.3.0-killed"]
)
def test_no_command_replaces_an_earlier_store(lab: Lab, store: str) -> None:
    cluster = unpack(lab, store)
    meeting = ["node", "--nodes", "3", "--id", "0", "--run", "next", "--wait", "1"]
    for command in (["down"], meeting, ["init", "--force", "a:1", "b:1", "c:1"]):
        refusal = cluster.sluice(*command, "--dir", cluster.folder)
        expect(refusal.code == 1 and "unreleased steps" in refusal.err, refusal)


def test_the_first_release_refuses_an_upgraded_folder_after_a_reboot(lab: Lab) -> None:
    """After a reboot, nothing else would keep release 0.1.0 from starting over the spill files."""
    cluster = unpack(lab, "0.1.0-stopped")
    cluster.up()
    cluster.power_off()
    place = ["--cluster", cluster.file, "--id", 0, "--state-dir", cluster.folder / "node-0"]
    started = run(
        "timeout", 20, release("0.1.0") / "bin/sluice", "node", *place, "--flash", "256MiB"
    )
    expect(started.code == 1 and "a later release" in started.err, started)
