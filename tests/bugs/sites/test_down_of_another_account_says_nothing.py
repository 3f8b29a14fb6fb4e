"""`sluice down --discard` exits with 0 and no word on a cluster whose folder it may not read. The
nodes go on running, with their memory.

Trigger: a colleague's or a service's account runs `down`, as in a job's epilogue. Nothing is
harmed, but the caller is told that the memory is free. `status` and `add` do say "Permission
denied".
"""

import os
import shutil

import pytest

from lab import SLUICE, Lab, expect, run


def test_down_of_another_account_says_nothing(lab: Lab, trigger: bool) -> None:
    def as_user(user: int) -> list[object]:
        return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", "./sluice"]

    os.umask(0o022)
    lab.folder.chmod(0o1777)
    shutil.copy(SLUICE, "sluice")
    if run(*as_user(61001), "--version").code != 0:
        pytest.skip("it needs a second account")
    run(*as_user(61001), "up", "--dir", "cluster", "--memory", "64MiB").must()
    down = run(*as_user(61002 if trigger else 61001), "down", "--dir", "cluster", "--discard")
    status = run(*as_user(61001), "status", "--cluster", "cluster", "--wait", 2)
    expect(down.code != 0 or status.code != 0, f"the cluster still runs, after {down}")
