"""Only the owner's account can read what the cluster holds.

The owner keeps the cluster in a private folder, has the usual umask 022, and reads a stream with
`sluice run --netcdf --` or `sluice work --netcdf` from a folder that it may not write to. Sluice
then keeps the launch's folder in $TMPDIR or /tmp, with the modes 755 and 644. Any account can read
the stream's name, its arrays' names and shapes, and all attributes there while the command runs.
The values of fields are not in it. With the umask 002, the owner's whole group can also replace the
view, and so what the tool reads.

Cause: `LayerSession::Begin` (apps/netcdf_tools.cpp) falls back to the temporary folder, and
`WriteBytes` (bindings/netcdf/settings/journal_file.cpp) creates folders and files by the umask.

Rule: what Sluice puts in a place that the user did not choose is its owner's alone (mode 700, as
`mkdtemp` gives).
"""

import subprocess

import numpy as np

import sluice
from lab import Lab, expect, open_bug, run
from lab.accounts import OTHER, OWNER, as_user, prepare


@open_bug("views_in_tmp_are_readable")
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
