"""Waits for states, so that tests hold on a loaded machine."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

PATIENCE = 90.0  # Seconds after which something that must happen has not.


def eventually(condition: Callable[[], object], seconds: float = PATIENCE) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def wait_until(condition: Callable[[], object], what: str, seconds: float = PATIENCE) -> None:
    assert eventually(condition, seconds), f"gave up waiting for {what}"


def _runs(pid: int) -> bool:
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
        return state != "Z" or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except OSError:
        return False


def await_exit(pids: Iterable[int]) -> None:
    """Returns once every thread of these processes has ended, and so their locks are free."""
    ending = list(pids)
    wait_until(lambda: not any(map(_runs, ending)), f"processes {ending} to end")
