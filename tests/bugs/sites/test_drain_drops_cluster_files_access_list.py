"""A colleague who may read `cluster.json` and its key is still a client after a drain.

docs/cluster.md says that clients need only those two files, and that a drain rewrites the list of
nodes.
"""

import os
import shutil
import struct

import pytest

from lab import SLUICE, Lab, Outcome, expect, run

COLLEAGUE = 1234
# As after `setfacl -m u:1234:r`: the owner, that user, the group, the mask, and others.
ENTRIES = [(1, 6, -1), (2, 4, COLLEAGUE), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
ACCESS_LIST = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in ENTRIES)


def test_drain_drops_cluster_files_access_list(lab: Lab, trigger: bool) -> None:
    lab.folder.chmod(0o755)
    program = shutil.copy(SLUICE, lab.folder / "sluice")
    cluster = lab.up("--nodes", 4)
    cluster.folder.chmod(0o755)
    try:
        for name in "cluster.json", "cluster.key":
            os.setxattr(cluster.folder / name, "system.posix_acl_access", ACCESS_LIST)
    except OSError:
        pytest.skip("the file system has no ACLs")

    def colleagues_status() -> Outcome:
        user = ["--reuid", COLLEAGUE, "--regid", COLLEAGUE, "--clear-groups"]
        return run("setpriv", *user, program, "status")

    colleagues_status().must()
    if trigger:
        cluster.sluice("drain", 3).must()
    after = colleagues_status()
    expect(after.code == 0, after)
