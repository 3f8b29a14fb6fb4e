"""A reader that keeps its launch's folder in $TMPDIR shows no other account what it reads."""

import subprocess

import numpy as np

import sluice
from lab import Lab, expect, run
from lab.accounts import OTHER, OWNER, as_user, prepare


def test_views_in_tmp_are_readable(lab: Lab, trigger: bool) -> None:
    program, home, common = prepare(lab)
    cluster = home / "cluster"
    run(*as_user(OWNER), program, "up", "--dir", cluster, "--nodes", 3, "--memory", "64MiB").must()
    layout = sluice.Declaration([sluice.Array("v", "int32")], attrs={"site": "CONFIDENTIAL"})
    with sluice.connect(cluster / "cluster.json").writer("s") as writer:
        writer.put(0, {"v": np.int32(42)}, layout)

    words = ["run", "--cluster", cluster, "--netcdf", "--", "sh", "-c", "echo; cat", "sluice:s"]
    tool = lab.spawn(
        *as_user(OWNER),
        *["env", f"TMPDIR={common}", program, *words],
        cwd=lab.folder if trigger else home,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert tool.stdout
    assert tool.stdout.readline()
    found = run(*as_user(OTHER), "grep", "-rl", "CONFIDENTIAL", common, home)
    tool.communicate()
    expect(not found.out, f"another account reads the step's attributes in {found.text}")
