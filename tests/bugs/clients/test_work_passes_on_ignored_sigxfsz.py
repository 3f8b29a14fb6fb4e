"""A command of `sluice work` is stopped at its file size limit."""

from pathlib import Path

from lab import Lab, expect, run

ANALYSIS = "printf %4000s x >result; echo saved"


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
