"""`sluice work` runs under a parent that ignores SIGCHLD."""

import signal

from lab import PATIENCE, SLUICE, Lab, expect


def test_work_fails_if_sigchld_is_ignored(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"work")
    cluster.sluice("close", "s").must()
    disposition = signal.SIG_IGN if trigger else signal.SIG_DFL

    worker = lab.spawn(
        SLUICE,
        "work",
        "s",
        "consumers",
        "--",
        "true",
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, disposition),
    )

    code = worker.wait(PATIENCE)
    expect(
        code == 0 and not cluster.steps(),
        f"the worker exited with {code}, and left the steps {cluster.steps()}",
    )
