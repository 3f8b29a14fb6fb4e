"""Earlier releases' own programs. Today's cannot talk to their nodes."""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar, cast

from lab.commands import ROOT, SLUICE

T = TypeVar("T")
CALLER = (
    "import os, pickle, sys\n"
    "with open(os.dup(1), 'wb') as answer:\n"
    "    os.dup2(2, 1)\n"
    "    pickle.dump(pickle.load(sys.stdin.buffer)(), answer)"
)


def release(version: str) -> Path:
    """The build folder of a release such as "0.4.0", laid out like `BUILD`, within its sources."""
    script = ROOT / "scripts/build-release.sh"
    return Path(subprocess.check_output([script, version], text=True).removesuffix("\n"))


def program_of(version: str) -> Path:
    return release(version) / "bin/sluice"


def call_beside(program: Path, function: Callable[[], T]) -> T:
    """Calls `function` in a process that has the Python package of `program`'s release."""
    if program == SLUICE:
        return function()
    import cloudpickle  # The Python of the tests of tensors lacks it.

    build = program.parents[1]
    paths = os.pathsep.join([str(build / "python"), *sys.path])
    answer = subprocess.check_output(
        [sys.executable, "-c", CALLER],
        input=cloudpickle.dumps(function),
        env=os.environ | {"SLUICE_BUILD": str(build), "PYTHONPATH": paths},
    )
    return cast(T, pickle.loads(answer))


def name_in_refusals(version: str) -> str:
    """A handshake has carried its release since 0.6.0."""
    return version if version >= "0.6.0" else "0.5.0 or earlier"
