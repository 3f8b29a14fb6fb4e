"""`sluice get -o` keeps the POSIX access list of the file that it replaces."""

import os
import struct

import pytest

from lab import Lab, expect

ACL = "system.posix_acl_access"
ENTRIES = [
    (1, 6, -1),
    (2, 4, 1234),
    (4, 0, -1),
    (16, 4, -1),
    (32, 0, -1),
]  # Owner, user 1234, group, mask, others.


def test_get_drops_files_access_list(lab: Lab, trigger: bool) -> None:
    cluster, result = lab.up(), lab.folder / "result"
    cluster.put(0, b"new")
    result.touch(0o600)
    if trigger:
        try:
            os.setxattr(
                result,
                ACL,
                struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in ENTRIES),
            )
        except OSError:
            pytest.skip("the file system has no ACLs")
    before = (result.stat().st_mode, os.listxattr(result))
    cluster.sluice("get", "s", 0, "--consumer", 0, "-o", result).must()
    after = (result.stat().st_mode, os.listxattr(result))
    expect(
        after == before,
        f"the ACL is gone, and the mode {after[0] & 0o777:o} now lets the group read",
    )
