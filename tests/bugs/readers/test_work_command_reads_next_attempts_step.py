"""The command of `sluice work` gets the step that its worker has taken, or an error."""

from pathlib import Path

import pytest

from lab import PATIENCE, SLUICE, Lab, eventually, expect

COMMAND = f"""
touch began
until [ -e go ]; do sleep 0.05; done
{SLUICE} get s 1 --observe -o other
{SLUICE} get s $SLUICE_STEP --observe -o result-$SLUICE_STEP
"""


@pytest.mark.parametrize("rewound_to", [0, 1])
def test_work_command_reads_next_attempts_step(lab: Lab, trigger: bool, rewound_to: int) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.put(0, b"old")
    worker = lab.spawn(SLUICE, "work", "s", "consumers", "--", "sh", "-c", COMMAND)
    assert eventually(Path("began").exists)
    first = rewound_to if trigger else 1
    attempt = {"SLUICE_ATTEMPT": cluster.sluice("rewind", "s", first).must().out.decode().strip()}
    for step in range(first, 2):
        size = ["--bytes", 3, "--participants", 1, "--consumers", 1]
        cluster.sluice("declare", "s", step, *size, env=attempt).must()
        place = ["--participant", 0, "--offset", 0, "-"]
        cluster.sluice("put", "s", step, *place, stdin=b"new", env=attempt).must()
    cluster.sluice("close", "s", env=attempt).must()
    Path("go").touch()

    result = Path("result-0")
    if first == 0:
        assert worker.wait(PATIENCE) == 5
        expect(not result.exists(), "the command for attempt 0 has read a step of attempt 1")
    else:
        assert worker.wait(PATIENCE) in (0, 5)
        assert result.read_bytes() == b"old"
    assert Path("other").read_bytes() == b"new"
