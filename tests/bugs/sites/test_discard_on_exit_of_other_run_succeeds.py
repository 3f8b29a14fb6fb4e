"""`sluice discard-on-exit` with another `--run` than its node's deletes nothing, says nothing, and
exits with 0.

Trigger: a PBS script gives `--run` to the nodes and forgets it here, or mistypes it or `--dir`.
Every job then leaves its arenas, and the next is short of memory. The same slip with the host gives
exit code 1 and a message.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, run


def test_discard_on_exit_of_other_run_succeeds(lab: Lab, trigger: bool) -> None:
    folder, job = ("--dir", lab.folder / "cluster"), ("--run", "job")
    options = ("--nodes", 3, "--memory", "64MiB", "--interface", "127.0.0.1")
    named = () if trigger else job
    holders = [lab.spawn(SLUICE, "discard-on-exit", *folder, *named, "--id", i) for i in range(3)]
    nodes = [lab.spawn(SLUICE, "node", *folder, *job, *options, "--id", i) for i in range(3)]
    run(SLUICE, "wait", *folder, *job).must()

    for process in nodes + holders:  # The job ends.
        process.terminate()
    codes = [holder.wait() for holder in holders]
    left = list(Path("/dev/shm").glob("sluice-*"))
    is_right = (
        left and min(codes) > 0 if trigger else not left and not any(codes)
    )  # Another run's data must stay.
    expect(is_right, f"it exited with {codes}, and left {len(left)} arenas")
