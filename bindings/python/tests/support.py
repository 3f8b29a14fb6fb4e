"""Real clusters, and other processes, for the tests. The `sluice` command comes from PATH."""

import contextlib
import multiprocessing
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NoReturn, TypeAlias

import numpy as np
from numpy.typing import NDArray

import sluice

Values: TypeAlias = NDArray[Any]

ROOT = Path(__file__).parents[3]
MIB = 1 << 20
PATIENCE = 60.0  # Seconds after which something that must happen has not.


@contextlib.contextmanager
def running_cluster(folder: Path, *, nodes: int = 3, memory: str = "256MiB") -> Iterator[Path]:
    """Yields the cluster file."""
    try:
        sizes = ["--nodes", str(nodes), "--memory", memory, "--flash", "0"]
        subprocess.run(["sluice", "up", "--dir", folder, *sizes], check=True)
        yield folder / "cluster.json"
    finally:
        subprocess.run(["sluice", "down", "--dir", folder, "--discard"], check=True)


def declare(*arrays: sluice.Array, **options: Any) -> sluice.Declaration:
    """By default for one consumer, in the group "analysis"."""
    options.setdefault("consumers", {"analysis": 1})
    return sluice.Declaration(arrays, **options)


def declaration_of(arrays: dict[str, Values], **options: Any) -> sluice.Declaration:
    specs = (sluice.Array(name, values.dtype, values.shape) for name, values in arrays.items())
    return declare(*specs, **options)


def put_steps(writer: sluice.Writer, steps: range, **options: Any) -> None:
    """Puts steps whose scalar "n" is their number."""
    for step in steps:
        arrays = {"n": np.array(step)}
        writer.put(step, arrays, declaration_of(arrays, **options))


def hand_over(client: sluice.Client, stream: str, arrays: dict[str, Values]) -> sluice.Step:
    """Puts the arrays as a stream's only step, and opens it."""
    with client.writer(stream) as writer:
        writer.put(0, arrays, declaration_of(arrays))
    return client.reader(stream, "analysis").next()


def backlog(client: sluice.Client, stream: str, steps: int) -> sluice.Reader:
    """A reader of a closed stream, whose steps are those of `put_steps`."""
    with client.writer(stream) as writer:
        put_steps(writer, range(steps))
    return client.reader(stream, "analysis")


def read_all(reader: Iterable[sluice.Step], name: str = "n") -> list[Any]:
    """Reads one array of every step, and releases the step."""
    values = []
    for step in reader:
        values.append(step[name][...])
        step.release()
    return values


def skip_all(reader: Iterable[sluice.Step]) -> list[int]:
    """Releases every step unread, and returns their numbers."""
    numbers = []
    for step in reader:
        numbers.append(step.number)
        step.release()
    return numbers


def held_steps(client: sluice.Client, stream: str) -> list[int]:
    return [buffer.step for buffer in client.status().buffers if buffer.stream == stream]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def run_forked(body: Callable[[], object]) -> int | None:
    """Runs `body` in a child process, and returns its exit code."""
    child = multiprocessing.get_context("fork").Process(target=body, daemon=True)
    child.start()
    child.join(PATIENCE)
    return child.exitcode


def run_until_killed(body: Callable[[], NoReturn]) -> None:
    assert run_forked(body) == -signal.SIGKILL


def die() -> NoReturn:
    signal.raise_signal(signal.SIGKILL)
    raise AssertionError("survived SIGKILL")


def memory_bytes(field: str, pid: int | None = None) -> int:
    """A figure of /proc/PID/status, such as VmRSS."""
    lines = Path(f"/proc/{pid or os.getpid()}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(f"{field}:"))


def peak_growth(body: Callable[[], object]) -> int:
    """By how many bytes resident memory peaks above its start while `body` runs."""
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    before = memory_bytes("VmRSS")
    body()
    return memory_bytes("VmHWM") - before


def manual_blocks(language: str, page: str = "python.md") -> list[str]:
    manual = (ROOT / "docs" / page).read_text()
    return re.findall(f"^```{language}\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)


def run_program(python: Path, program: str, cluster: Path) -> str:
    """Runs a program outside the checkout, and returns what it prints. It must not complain."""
    result = subprocess.run(
        [python, "-c", program],
        env=os.environ | {"SLUICE_CLUSTER": str(cluster)},
        cwd=cluster.parent,
        capture_output=True,
        text=True,
        timeout=PATIENCE,
        check=False,
    )
    assert (result.returncode, result.stderr) == (0, ""), result.stderr
    return result.stdout
