"""Under a parent that ignores SIGCHLD, `sluice work` says "cannot wait" after a command that
succeeded, and releases nothing.

Trigger: a pool manager that ignores SIGCHLD to be rid of zombies. Its children inherit that. Every
worker then does the same step and exits with 1.
Cause: `RunToItsEnd` in apps/work_command.cpp gets ECHILD from waitpid, since the signal's
disposition is never reset.
"""

import signal

from lab import PATIENCE, SLUICE, Lab, expect, open_bug


@open_bug("work_fails_if_sigchld_is_ignored")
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
