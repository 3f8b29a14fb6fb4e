"""An export that exits with 0 has saved every step, even if another is at work in its folder.

docs/export.md makes that promise for any file system. Where locks do not span hosts, as on Lustre
with `localflock` or `noflock`, two exports meet. That happens if `srun` is given no `--part`, or if
a backup runs beside the job's export. The trigger is that the second does not see the first's lock.
"""

import contextlib
import os
import signal
from pathlib import Path

from lab import PATIENCE, SLUICE, Lab, expect, noise, run, wait_until

DATA = noise(1000)
TRACE = ["strace", "-f", "-e", "trace=flock,mkdir,rename"]


def export_twice(lab: Lab, stream: str, paused_at: str, has_locks: bool) -> None:
    """Exports `stream` while an export of "s" is paused, and again later if it was kept out."""
    saved = lab.folder / "saved"
    export = [SLUICE, "export", "--to", saved, "--wait", 3]
    pause = ["-P", saved / paused_at, "-e", "inject=mkdir,rename:signal=STOP:when=1"]
    slow = lab.spawn(*TRACE, "-o", "slow", *pause, *export, "s", start_new_session=True)
    wait_until(lambda: Path("slow").exists() and "stopped" in Path("slow").read_text(), "its pause")
    no_locks = [*TRACE, "-o", "quick", "-e", "inject=flock:error=ENOSYS"]
    quick = run(*([] if has_locks else no_locks), *export, stream)
    os.killpg(slow.pid, signal.SIGCONT)
    if slow.wait(PATIENCE) != 0:
        run(*export, "s").must()
    if quick.code != 0:
        run(*export, stream).must()


def test_second_export_publishes_empty_step(lab: Lab, trigger: bool) -> None:
    """They share one draft, which the slower must not publish once the quicker has."""
    lab.up(name="first").put(0, DATA)
    # It has written the step's chunks when it makes the stream's folder.
    export_twice(lab, "s", paused_at="s", has_locks=not trigger)

    second = lab.up(name="second")
    imported = second.sluice("import", "--from", "saved")
    expect(imported.code == 0, f"both exports exited with 0, and then {imported}")
    assert second.gives(0, DATA)


def test_second_export_drops_other_stream(lab: Lab, trigger: bool) -> None:
    """Each writes the whole index, as it had read it at its start."""
    first = lab.up(name="first")
    for stream in "s", "t":
        first.put(0, DATA, stream=stream)
    export_twice(lab, "t", paused_at=".draft-.zgroup", has_locks=not trigger)

    second = lab.up(name="second")
    second.sluice("import", "--from", "saved").must()
    expect(second.steps("t") == [0], "every command exited with 0, and a stream is gone")


def test_replaced_export_spoils_later_step(lab: Lab, trigger: bool) -> None:
    """One is paused while it checks a saved step, whose number a later attempt then takes."""
    first = lab.up(name="first")
    first.put(0, noise(1000, 1))
    saved = lab.folder / "saved"
    export = [SLUICE, "export", "--to", saved]
    run(*export).must()
    pause = ["-P", saved / "s/.zgroup", "-e", "inject=openat:signal=STOP:when=1"]
    slow = lab.spawn("strace", "-f", "-o", "slow", *pause, *export, start_new_session=True)
    wait_until(lambda: Path("slow").exists() and "stopped" in Path("slow").read_text(), "its pause")
    if not trigger:
        os.killpg(slow.pid, signal.SIGCONT)
        slow.wait(PATIENCE)

    first.sluice("rewind", "s", 0).must()
    first.put(0, DATA, "--attempt", 1)
    run(*TRACE, "-o", "quick", "-e", "inject=flock:error=ENOSYS", *export).must()
    if trigger:
        os.killpg(slow.pid, signal.SIGCONT)
        slow.wait(PATIENCE)

    second = lab.up(name="second")
    imported = second.sluice("import", "--from", "saved")
    expect(imported.code == 0, f"the last export exited with 0, and then {imported}")


def test_paused_part_spoils_later_step(lab: Lab, trigger: bool) -> None:
    """Part 1 takes no lock, and is paused as it mends a step."""
    first = lab.up(name="first")
    first.put(1, noise(1000, 1))
    saved = lab.folder / "saved"
    export, chunk = [SLUICE, "export", "--to", saved], saved / "s/1/bytes/0"
    run(*export).must()
    chunk.unlink()
    pause = ["strace", "-f", "-o", "slow", "-P", chunk, "-e", "inject=openat:signal=STOP:when=1"]
    slow = lab.spawn(*pause, *export, "--part", "1/2", "--wait", 3, start_new_session=True)
    wait_until(lambda: Path("slow").exists() and "stopped" in Path("slow").read_text(), "its pause")

    def let_it_end() -> bool:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(slow.pid, signal.SIGCONT)  # Each thread stops once.
        return slow.poll() is not None

    if not trigger:
        wait_until(let_it_end, "its end")
    first.sluice("rewind", "s", 1).must()
    first.put(1, DATA, "--attempt", 1)
    run(*export).must()
    first.kill()  # Or the part would go on to mend the new step too.
    if trigger:
        wait_until(let_it_end, "its end")

    second = lab.up(name="second")
    imported = second.sluice("import", "--from", "saved")
    expect(imported.code == 0, f"the last export exited with 0, and then {imported}")
    assert second.gives(1, DATA)
