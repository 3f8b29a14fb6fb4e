"""`sluice work` hands its command an ignored SIGXFSZ, so a command that the signal would have
stopped has its step released.

Trigger: `ulimit -f`, and a command that does not check its writes, such as a shell script. Alone it
is killed at the limit (the control). Under `work` it exits with 0, with half of its result.
Cause: `Main` in apps/main.cpp ignores the signal for every command, and `work` does not reset it
for its child.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run

ANALYSIS = "printf %4000s x >result; echo saved"


@open_bug("work_passes_on_ignored_sigxfsz")
def test_work_passes_on_ignored_sigxfsz(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"unread")
    cluster.sluice("close", "s").must()

    script = (
        f"sluice work s consumers -- sh -c '{ANALYSIS}'"
        if trigger
        else f"sh -c '{ANALYSIS}' && sluice release s 0 --consumer 0"
    )
    done = run("bash", "-c", f"ulimit -f 2; {script}")
    assert Path("result").stat().st_size == 2048
    expect(cluster.steps() == [0], f"the step is freed, with half of its result: {done}")
