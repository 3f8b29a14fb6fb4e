"""An ADIOS2 program that makes the calls it is given. See ../adios/calls.cpp."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from lab.commands import BUILD, LONGEST_COMMAND, ROOT
from lab.waiting import PATIENCE, wait_until

PREFIX = ROOT / "build/deps/adios2"
PLUGIN = BUILD / "adios2"
ENVIRONMENT = {
    "ADIOS2_PLUGIN_PATH": os.environ.get("ADIOS2_PLUGIN_PATH", str(PLUGIN)),
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_btl": "self,sm",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
}
# A test leaves one out by giving None.
AS_IN_MANUAL = {"PluginName": "Sluice", "PluginLibrary": "sluice_adios2", "EndOfStream": "Exit"}


class Program:
    """Starts on the calls, which have semicolons between."""

    def __init__(self, calls: str, ranks: int, engine: str, parameters: dict[str, object]) -> None:
        if not (PLUGIN / "adios2_calls").exists():
            pytest.skip("the ADIOS2 plugin is not built")
        # An mpiexec that ends removes the folder in $TMPDIR that another may be about to use.
        folder = tempfile.mkdtemp(dir=Path.cwd())
        given = {k: v for k, v in (AS_IN_MANUAL | parameters).items() if v is not None}
        lines = "".join(f'<parameter key="{k}" value="{v}"/>' for k, v in given.items())
        io = f'<io name="io"><engine type="{engine}">{lines}</engine></io>'
        xml = Path(folder, "config.xml")
        xml.write_text(f"<adios-config>{io}</adios-config>")
        self._out = Path(f"{xml}.out")
        self._out.touch()
        mpiexec = [PREFIX / "bin/mpiexec", "--oversubscribe", "--bind-to", "none"]
        words = [*mpiexec, "--timeout", int(PATIENCE), "-n", ranks, PLUGIN / "adios2_calls", xml]
        words += [call.strip() for call in calls.split(";") if call.strip()]
        self._process = subprocess.Popen(
            [str(word) for word in words],
            stdin=subprocess.PIPE if "pause" in words else subprocess.DEVNULL,
            env=os.environ | ENVIRONMENT | {"TMPDIR": folder},
        )
        self.before: list[str] = []

    def finish(self) -> list[str]:
        """Returns what it said after its pause, if any, and "failed" if it did."""
        self._process.communicate(b"\n" if self._process.stdin else None, LONGEST_COMMAND)
        said = self._out.read_text().rpartition("paused\n")[2].splitlines()
        print(self._process.args, said)
        return said + ([] if self._process.returncode == 0 else ["failed"])


class Paused(Program):
    """Has come to its call `pause`, and said `before`."""

    def __init__(self, calls: str, ranks: int = 1, **parameters: object) -> None:
        super().__init__(calls, ranks, "Plugin", parameters)
        wait_until(
            lambda: "paused\n" in self._out.read_text() or self._process.poll() is not None,
            "the pause",
        )
        *self.before, last = self._out.read_text().splitlines()
        assert last == "paused", last

    def resume(self) -> None:
        """For a program that pauses again."""
        assert self._process.stdin is not None
        self._process.stdin.write(b"\n")
        self._process.stdin.flush()

    def has_said(self, words: str) -> bool:
        return words in self._out.read_text()

    def await_line(self, words: str) -> None:
        wait_until(lambda: self.has_said(words), words)

    def await_pause(self, count: int) -> None:
        wait_until(lambda: self._out.read_text().count("paused\n") == count, "the next pause")


def adios(calls: str, ranks: int = 1, engine: str = "Plugin", **parameters: object) -> list[str]:
    return Program(calls, ranks, engine, parameters).finish()


def throws(said: list[str], words: str) -> bool:
    return any(line.startswith("exception: ") and words in line for line in said)
