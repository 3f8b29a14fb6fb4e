"""The readers of a Python ADIOS2 model that dies of an exception get no clean end.

Promise: with `EndOfStream=Exit`, readers are told that the writer died if the program fails
(docs/adios2.md). The model never calls `MPI_Finalize`, but mpi4py does as the interpreter ends.
"""

import pytest

from lab import BUILD, Lab, expect, run
from lab.adios import ENVIRONMENT, adios, throws

MODEL = """
import sys, adios2, numpy as np
from mpi4py import MPI

if sys.argv[1] == "False":
    import mpi4py.run
    sys.excepthook = lambda kind, error, trace: mpi4py.run.set_abort_status(1)
context = adios2.Adios(MPI.COMM_WORLD)
io = context.declare_io("io")
io.set_engine("Plugin")
io.set_parameters({"PluginName": "Sluice", "PluginLibrary": "sluice_adios2", "EndOfStream": "Exit"})
for hour in range(5):
    if hour == 2:
        raise FloatingPointError("the model has blown up")
    with adios2.Stream(io, "s", "a" if hour else "w", MPI.COMM_WORLD) as output:
        output.begin_step()
        output.write("t", np.full(1, float(hour)), [1], [0], [1])
        output.end_step()
"""


def test_adios2_python_crash_ends_stream(lab: Lab, trigger: bool) -> None:
    """In the control, mpi4py aborts in place of finalizing."""
    python = BUILD / "deps/adios2-python/bin/python"
    if not python.exists():
        pytest.skip("scripts/set-up.sh has installed no ADIOS2 for Python")
    lab.up()
    mpiexec = python.with_name("mpiexec")
    assert run(mpiexec, "-n", 1, python, "-I", "-c", MODEL, trigger, env=ENVIRONMENT).code == 1

    said = adios("read s; all t", OpenTimeoutSecs=5)
    assert said[:2] == ["0", "1"]
    expect(throws(said, "sluice"), f"after 2 of 5 outputs, the reader said {said}")
