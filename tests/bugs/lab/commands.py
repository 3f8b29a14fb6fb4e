"""Runs programs, and prints what they said, for the report of a test that fails."""

import os
import shlex
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[3]
BUILD = Path(os.environ["SLUICE_BUILD"])
SLUICE = BUILD / "bin" / "sluice"
LONGEST_COMMAND = 240


@dataclass(frozen=True)
class Outcome:
    command: str
    code: int
    out: bytes
    err: str

    @property
    def text(self) -> str:
        return self.out.decode(errors="replace")

    def must(self) -> "Outcome":
        assert self.code == 0, self
        return self

    def __repr__(self) -> str:
        return f"$ {self.command} -> {self.code} {self.out[:200]!r} {self.err[:1000].strip()}"


def run(
    *words: object,
    stdin: bytes = b"",
    env: Mapping[str, str] | None = None,
    cwd: Path | None = None,
    quiet: bool = False,
    timeout: float = LONGEST_COMMAND,
) -> Outcome:
    """`env` is added to the environment."""
    command = [str(word) for word in words]
    ended = subprocess.run(
        command,
        input=stdin,
        env=os.environ | dict(env or {}),
        cwd=cwd,
        capture_output=True,
        timeout=timeout,
        check=False,
    )
    error = ended.stderr.decode(errors="replace")
    outcome = Outcome(shlex.join(command), ended.returncode, ended.stdout, error)
    if not quiet:
        print(outcome, flush=True)
    return outcome


def shell(script: str) -> str:
    """Runs a part of the set-up, which must succeed."""
    return run("sh", "-ec", script, quiet=True).must().text
