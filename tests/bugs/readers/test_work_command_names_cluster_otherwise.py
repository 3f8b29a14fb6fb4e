"""The command of `sluice work` reads the next attempt's step if it names the cluster another way.

Promise: "If a rewind has replaced that step, `sluice get --observe` and `sluice stats` fail with
`rewound`" (docs/workers.md).

Trigger: the worker has an absolute path to the cluster, and its command gives a relative one to
`--cluster`. In the control, both give the same text.

Cause: `CheckIsWorkersStep` in apps/observed_step.cpp compares the two paths as text, and checks
nothing if they differ.
"""

import os
from pathlib import Path

from lab import PATIENCE, SLUICE, Lab, eventually, expect

COMMAND = """
touch began
until [ -e go ]; do sleep 0.05; done
{sluice} get s $SLUICE_STEP --observe --cluster {file} -o result-$SLUICE_STEP.$SLUICE_STEP_ATTEMPT
"""


def test_work_command_names_cluster_otherwise(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.put(0, b"old")
    file = os.path.relpath(cluster.file) if trigger else cluster.file
    command = ("sh", "-c", COMMAND.format(sluice=SLUICE, file=file))
    worker = lab.spawn(SLUICE, "work", "s", "consumers", "--cluster", cluster.file, "--", *command)
    assert eventually(Path("began").exists)
    attempt = cluster.sluice("rewind", "s", 0).must().text.strip()
    cluster.put(0, b"new", "--attempt", attempt)
    Path("go").touch()

    assert worker.wait(PATIENCE) == 5
    expect(not Path("result-0.0").exists(), "attempt 0's result has the bytes of attempt 1")
